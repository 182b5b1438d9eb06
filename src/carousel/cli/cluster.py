"""Making a cluster, starting and stopping it here, and spreading it over machines."""

import os
import shlex
import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from carousel.cli import common
from carousel.cli.common import DEFAULT_CLUSTER, ClusterOption, JsonOption
from carousel.common import files, units
from carousel.errors import BadInput
from carousel.protocol.drive_kinds import DriveKind

if TYPE_CHECKING:
    from carousel.config import Cluster, CommandsConfig
    from carousel.protocol.status import Status
    from carousel.site.local import LocalCluster

MAX_COORDINATORS = 7
MAX_STORAGE_NODES = 200
MAX_DEFAULT_SLOTS = 8
# On one machine the library is a stand-in, and nobody wants to wait 90 s for its mounts.
DEFAULT_SLOTS = min(os.cpu_count() or 1, MAX_DEFAULT_SLOTS)
TRIAL_TIME_SCALE = 100
FOLDER_PAUSE_S = 0.1  # stands for a mount and a poll, where the archive is a plain folder
FOLDER_BYTES_PER_S = 1e10  # the gateway asks for no file before a drive could have read it
FOLDER_STAGED_BYTES = 10**15  # nothing is staged there, so no file is too large

NodesArgument = Annotated[
    list[str] | None, typer.Argument(help="Only these nodes.", show_default="all")
]
TapeServicesOption = Annotated[
    int | None,
    typer.Option(
        min=1,
        max=9,
        metavar="N",
        help="One is on duty, and the others stand by.",
        show_default="2 on several machines, or else 1",
    ),
]
SlotsOption = Annotated[
    int,
    typer.Option(min=0, metavar="N", help="Slots of the worker that `up` starts for each pool."),
]
RacksOption = Annotated[
    str | None,
    typer.Option(
        metavar="NAMES",
        help="Each storage node's rack, with commas between.",
        show_default="its host",
    ),
]
ArchiveOption = Annotated[
    Path | None,
    typer.Option(
        metavar="DIR",
        help="A folder that stands in for tape. It is only read.",
        show_default="a simulated library",
    ),
]
DriveOption = Annotated[
    DriveKind | None,
    typer.Option(metavar="KIND", help="Their kind, such as LTO-9.", show_default="linear tape"),
]
SiteBufferOption = Annotated[
    bool, typer.Option("--site-buffer", help="Leave recalled files on the tape system's disk.")
]
FirstPortOption = Annotated[
    int,
    typer.Option(min=0, max=65_535, metavar="N", help="The first of the ports; 0 picks free ones."),
]


def init(
    cap: Annotated[str, typer.Option(metavar="SIZE", help="The buffer's cap, in all.")] = "10GB",
    name: Annotated[str | None, common.option("NAME", "For notices and the page.")] = None,
    archive: ArchiveOption = None,
    site_buffer: SiteBufferOption = False,
    coordinators: Annotated[
        str | None,
        typer.Option(
            metavar="N|HOSTS",
            help="How many on this machine, or their hosts with commas between.",
            show_default="3, or 1 without etcd",
        ),
    ] = None,
    storage: Annotated[str, typer.Option(metavar="N|HOSTS", help="Storage nodes, likewise.")] = "3",
    racks: RacksOption = None,
    output_size: Annotated[
        str, typer.Option(metavar="SIZE", help="Each storage node's output area.")
    ] = "100GB",
    node_buffer: Annotated[
        str | None,
        typer.Option(metavar="SIZE", help="The most one node may stage.", show_default="the cap"),
    ] = None,
    pool: Annotated[
        list[str] | None,
        typer.Option(metavar="NAME", help="A pool of workers; repeatable.", show_default="default"),
    ] = None,
    slots: SlotsOption = DEFAULT_SLOTS,
    drives: Annotated[int, typer.Option(min=1, metavar="N", help="Tape drives.")] = 4,
    drive: DriveOption = None,
    tape_services: TapeServicesOption = None,
    time_scale: Annotated[
        float, typer.Option(help="How many times faster than life the simulated library runs.")
    ] = TRIAL_TIME_SCALE,
    tls: Annotated[bool, typer.Option("--tls", help="Use TLS on loopback too.")] = False,
    port: FirstPortOption = 7_400,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Make a cluster's folder: cluster.toml, tokens and certificates. Nothing is started."""
    from carousel.config import LibraryConfig, WorkerConfig
    from carousel.site import init

    members = _hosts("--coordinators", coordinators or _default_coordinators(), 1, MAX_COORDINATORS)
    pools = list(dict.fromkeys(pool or ["default"]))
    workers = [WorkerConfig(name=f"w{n}", pool=it, slots=slots) for n, it in enumerate(pools, 1)]
    if archive and drive:
        raise BadInput("--archive names a plain folder, which has no kind of drive: drop --drive")
    disk = str(cluster.resolve() / "tape-disk") if site_buffer else None
    library = LibraryConfig(drives=drives, drive=drive, time_scale=time_scale, disk=disk)
    site = init.create(
        cluster,
        name=name,
        cap_bytes=units.parse_size(cap),
        coordinators=members,
        storage=_hosts("--storage", storage, 2, MAX_STORAGE_NODES),
        racks=[rack.strip() for rack in racks.split(",")] if racks else (),
        workers=workers if slots else [],
        pools=pools,
        buffer_bytes=units.parse_size(node_buffer) if node_buffer else None,
        output_bytes=units.parse_size(output_size),
        tape=_plain_folder(archive, drives, site_buffer) if archive else library,
        tape_services=tape_services,
        tls=tls,
        free_ports=port == 0,
        first_port=port,
    )
    common.emit(site.cluster, as_json, _describe(site.cluster, cluster))


def _plain_folder(root: Path, drives: int, is_buffer: bool) -> "CommandsConfig":
    from carousel.config import CommandsConfig

    if not root.is_dir():
        raise BadInput(
            f"there is no folder {root.absolute()}. Give --archive the folder that has your files, "
            "or leave --archive out for a simulated tape library"
        )
    return CommandsConfig(
        root=str(root.resolve()),
        root_is_buffer=is_buffer or None,
        drives=drives,
        drive_bytes_per_s=FOLDER_BYTES_PER_S,
        staged_bytes=FOLDER_STAGED_BYTES,
        poll_s=FOLDER_PAUSE_S,
        mount_s=FOLDER_PAUSE_S,
        unmount_s=0,
        locate_s=0,
        mount_age_s=0,
    )


def _describe(made: "Cluster", folder: Path) -> str:
    here = all(node.on_loopback for node in made.listeners)
    option = "" if folder == DEFAULT_CLUSTER else f" --cluster {shlex.quote(str(folder))}"
    return (
        f"Made {folder / 'cluster.toml'}: coordinators "
        f"{', '.join(node.name for node in made.coordinator)}; {len(made.storage)} storage nodes; "
        f"{units.count(len(made.tape_services), 'tape service')}; "
        f"a buffer of {units.size(made.cap_bytes)}.\n"
        f"Next: carousel {'up' if here else 'bundle NODE --to DIR'}{option}"
    )


def _default_coordinators() -> str:
    from carousel.consensus.binary import find_etcd

    if find_etcd():
        return "3"
    common.warn("etcd is not installed, so there is one coordinator, on a local log.")
    return "1"


def _hosts(option: str, text: str, least: int, most: int) -> int | list[str]:
    hosts = [host.strip() for host in text.split(",")]
    count = int(text) if text.isdecimal() else len(hosts)
    if not least <= count <= most:
        raise BadInput(f"{option} takes {least} to {most} nodes, not {count}")
    return count if text.isdecimal() else hosts


def up(
    nodes: NodesArgument = None,
    foreground: Annotated[
        bool, typer.Option("--foreground", help="Stay, and stop the nodes at Ctrl-C.")
    ] = False,
    journal: common.JournalOption = None,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Start every node on this machine that is not running, and wait until they work together."""
    from carousel.config import Site
    from carousel.errors import CarouselError
    from carousel.net.node_reports import RUN_FOLDER
    from carousel.site.local import LocalCluster, Stragglers

    site = Site(cluster)
    local = LocalCluster(site, journal, detached=not foreground)
    with files.locked(site.folder / RUN_FOLDER):  # two at once would both start each node
        started = local.start(*nodes or ())
    try:
        status = _ready_if_enough(local) if nodes else local.wait_ready()
    except (CarouselError, KeyboardInterrupt) as error:
        if started and isinstance(error, Stragglers) and not foreground:
            common.warn(f"The cluster has a leader, so these run on: {', '.join(started)}.")
        elif started and (stopped := local.stop(*started)):
            common.warn(f"Stopped again: {', '.join(stopped)}.")
        raise
    pids = {name: pid for name in local.names if (pid := local.pid(name))}
    lines = [f"Started {', '.join(started)}." if started else "Nothing needed starting."]
    for member in status.coordinators if status else ():
        if member.role == "leader":
            lines.append(f"The cluster is ready, and {member.name} leads.")
    lines.append(f"Logs are in {local.log('*').parent}. `carousel page` gives the live page.")
    common.emit({"started": started, "pids": pids}, as_json, "\n".join(lines))
    if foreground:
        _stay(local, started)


def _ready_if_enough(local: "LocalCluster") -> "Status | None":
    """Wait for a leader, unless the nodes that have been started so far are too few for one."""
    from carousel.site.local import TooFew

    local.wait_for_storage()
    try:
        return local.wait_ready() if local.has_majority() else None
    except TooFew as error:
        common.warn(str(error))
        return None


def _stay(local: "LocalCluster", started: list[str]) -> None:
    from carousel.site.local import NodeDied

    try:
        while any(map(local.pid, started)):
            time.sleep(0.5)
            try:
                local.check()
            except NodeDied as death:
                common.warn(str(death))
    finally:
        if started:
            local.stop(*started)


def down(
    nodes: NodesArgument = None,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Stop the nodes that `up` started. All data stays, and `up` carries on from there."""
    from carousel.config import Site
    from carousel.site.local import LocalCluster

    stopped = LocalCluster(Site(cluster)).stop(*nodes or ())
    text = f"Stopped {', '.join(stopped)}." if stopped else "Nothing was running."
    common.emit({"stopped": stopped}, as_json, text)


def bundle(
    names: Annotated[
        list[str],
        typer.Argument(help="Nodes (c1, s2, tape) and roles (worker, operator, viewer)."),
    ],
    to: Annotated[Path, typer.Option(metavar="DIR", help="A new folder, to copy to the machine.")],
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Make a cluster's folder for one machine, with only the secrets that it needs."""
    from carousel.config import Site
    from carousel.site.bundle import bundle

    paths = bundle(Site(cluster), names, to)
    common.emit({"files": paths}, as_json, "\n".join(str(to / path) for path in paths))


def renew(
    name: Annotated[
        str,
        typer.Argument(help="A role (operator, worker, node, viewer), a node's name, or `all`."),
    ],
    overlap: Annotated[
        str | None,
        typer.Option(metavar="TIME", help="Accept the old secrets for so long, such as 3d."),
    ] = None,
    yes: common.YesOption = False,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Replace a role's token, a node's certificates, or all secrets. Nothing needs a restart."""
    from carousel.config import ROLES, Site
    from carousel.site import credentials

    site = Site(cluster)
    nodes = [node.name for node in site.cluster.listeners]
    is_all = name == credentials.EVERYTHING and name not in nodes
    overlap_s = units.parse_duration(overlap) if overlap else 0
    if overlap and name in nodes:
        raise BadInput("--overlap is for a token or `all`: an old certificate is not revoked")
    if overlap_s > credentials.MAX_OVERLAP_DAYS * 86_400:
        raise BadInput(f"--overlap may be {credentials.MAX_OVERLAP_DAYS}d at most")
    if is_all and not overlap:
        raise BadInput(
            "give an --overlap that outlasts the pilots, such as 3d. After a leak give 0s, which "
            "shuts out every machine until it has the new files"
        )
    what = "Every token, certificate and authority" if is_all else f"The secret of {name}"
    common.confirm(f"{what} will be replaced, in this folder only.", yes)
    paths = credentials.renew(site, name, overlap_s)
    for node in nodes:
        if (is_all or node == name) and (kept := credentials.own_certificate(site, node)):
            common.warn(kept)
    ends = f"in {units.duration(overlap_s)}" if overlap_s else "as soon as they have the new"
    if is_all:
        lines = [
            "Copy secrets/ from a new `carousel bundle` to each machine, in any order. Give new "
            "bundles to pilots and people, and ca.pem to the holders of named tokens. Nothing "
            f"needs a restart. Servers refuse the old secrets {ends}."
        ]
    elif name in ROLES:
        lines = [
            "Copy the first to the coordinators and storage nodes, which refuse the old token "
            f"{ends}. Then copy the rest to its holders. None needs a restart:",
            *map(str, paths),
        ]
    else:
        lines = [f"Copy these to the machine of {name}, which needs no restart:", *map(str, paths)]
    common.emit({"files": paths}, as_json, "\n  ".join(lines))


def page(cluster: ClusterOption = DEFAULT_CLUSTER, as_json: JsonOption = False) -> None:
    """Print the address of the live page. It holds the viewer's token, which can only read.

    In a folder with a named token it holds none, and the page asks for yours.
    """
    with common.connect(cluster) as client:
        url = client.page_url()
    common.emit({"url": url}, as_json, url)


def register(app: typer.Typer) -> None:
    for command in (init, up, down, bundle):
        app.command(rich_help_panel=common.START)(command)
    app.command(rich_help_panel=common.SEE)(page)
    app.command(rich_help_panel=common.REPAIR)(renew)
