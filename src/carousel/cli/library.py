"""`carousel library`: the simulated library's cartridges, and a site's tape system."""

import shlex
from datetime import UTC, datetime
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from carousel.cli import common
from carousel.cli.common import (
    DEFAULT_CLUSTER,
    ClusterOption,
    DataOption,
    JournalOption,
    JsonOption,
)
from carousel.common import units
from carousel.config import AnyGatewayConfig, LibraryConfig, Site
from carousel.errors import BadInput
from carousel.protocol.tape import MAIN

if TYPE_CHECKING:
    from carousel.tape.simulator.accession import Ingested

SHOWN_SKIPS = 5
MAX_GENERATED_FILES, MAX_GENERATED_BYTES = 10**6, 10**12

InventoryOption = Annotated[
    Path | None,
    typer.Option(metavar="CSV", help="Where to list them.", show_default="CLUSTER/DATASET.csv"),
]
CartridgeSizeOption = Annotated[
    str | None,
    typer.Option(metavar="SIZE", help="Such as 2GB.", show_default="4 cartridges a drive"),
]


LibraryOption = Annotated[
    str, typer.Option("--library", metavar="NAME", help="One of the cluster's libraries.")
]


def register(app: typer.Typer) -> None:
    group = typer.Typer(no_args_is_help=True, help="Put files on tape, and check the tape system.")
    for command in (ingest, generate, verify, check, pins, serve):
        group.command()(command)
    app.add_typer(group, name="library", rich_help_panel=common.START)


def ingest(
    folder: Annotated[Path, typer.Argument(help="Its files are only read.")],
    inventory: InventoryOption = None,
    dataset: Annotated[
        str | None,
        typer.Option(help="Files are named /DATASET/PATH.", show_default="the folder's name"),
    ] = None,
    cartridge_size: CartridgeSizeOption = None,
    name: LibraryOption = MAIN,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Lay a folder's files out on new simulated cartridges, and write their inventory."""
    from carousel.tape.simulator import ingest as laying

    site = Site(cluster)
    size_bytes = units.parse_size(cartridge_size) if cartridge_size else None
    done = laying.ingest(
        folder, cluster, _library(site, name), inventory, dataset, size_bytes, name
    )
    for path in done.skipped[:SHOWN_SKIPS]:
        common.warn(f"Skipped {path}: not a plain file or folder of yours.")
    if len(done.skipped) > SHOWN_SKIPS:
        common.warn(f"Skipped {len(done.skipped) - SHOWN_SKIPS:,} more; --json lists them all.")
    _tell_of(done, as_json)


def generate(
    files: Annotated[int, typer.Argument(min=1, max=MAX_GENERATED_FILES, help="How many.")],
    size: Annotated[str, typer.Argument(help="Their mean size, such as 2GB.")],
    inventory: InventoryOption = None,
    dataset: Annotated[str, typer.Option(help="Files are named /DATASET/NUMBER.raw.")] = "made",
    cartridge_size: CartridgeSizeOption = None,
    name: LibraryOption = MAIN,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Put made-up files on new simulated cartridges, to test at full size. They take no disk."""
    from carousel.tape.simulator import ingest as laying

    library, mean_bytes = _library(Site(cluster), name), units.parse_size(size)
    if mean_bytes > MAX_GENERATED_BYTES:
        raise BadInput(f"the mean size may be {units.size(MAX_GENERATED_BYTES)} at most")
    most_bytes = units.parse_size(cartridge_size) if cartridge_size else None
    done = laying.generate(
        files, mean_bytes, cluster, library, inventory, dataset, most_bytes, name
    )
    _tell_of(done, as_json)


def _tell_of(done: "Ingested", as_json: bool) -> None:
    common.emit(
        done,
        as_json,
        f"Wrote {units.count(done.files, 'file')} ({units.size(done.bytes)}) of dataset "
        f"{done.dataset} to {units.count(len(done.cartridges), 'cartridge')}.\n"
        f"Next: carousel inventory add {shlex.quote(done.inventory)}",
    )


def verify(
    name: LibraryOption = MAIN,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Read every simulated cartridge, and check it against the checksums it was written with."""
    from carousel.tape.simulator.accession import audit
    from carousel.tape.simulator.cartridge import Shelf

    site = Site(cluster)
    shelf = Shelf(site.folder / _library(site, name).path)
    sound, damaged = audit(shelf)
    if not sound and not damaged:
        raise BadInput(f"{shelf.folder} has no cartridges: run `carousel library ingest`")
    lines = [
        *damaged.values(),
        f"{units.count(len(sound), 'cartridge')} unchanged, {len(damaged):,} damaged.",
    ]
    common.emit({"sha256": sound, "damaged": damaged}, as_json, "\n".join(lines))
    if damaged:
        raise typer.Exit(common.Exit.FAILED)


def check(
    file: Annotated[str, typer.Argument(help="A file's name, as in the inventory.")],
    wait: Annotated[str, typer.Option(metavar="TIME", help="For the site to stage it.")] = "30 min",
    name: LibraryOption = MAIN,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Stage one file at the site, download it, check it and release it, as the gateway would."""
    import asyncio
    import contextlib

    from carousel.tape import online_files
    from carousel.tape.adapters import adapter_for
    from carousel.tape.gateway import check as checking

    site = Site(cluster)
    wait_s, tape = units.parse_duration(wait), _gateway(site, name)
    if (root := site.cluster.site_buffer) and online_files.is_in_use(root, site.cluster.id):
        raise BadInput(
            f"{root} is this cluster's buffer, so a check could release a file that tasks read. "
            f"Have the cluster read the file: carousel get {shlex.quote(file)}"
        )

    async def try_out() -> checking.Outcome:
        async with contextlib.aclosing(adapter_for(tape, site.folder)) as adapter:
            poll_s = tape.poll_s / tape.time_scale
            return await checking.check(adapter, file, poll_s, wait_s, common.warn)

    found = asyncio.run(try_out())
    lines = [f"Site {found.site}, at {found.endpoint}"]
    lines += [f"{found.path}: {found.locality}"] * bool(found.locality)
    if found.bytes is not None:
        lines.append(f"Downloaded {units.count(found.bytes, 'byte')}, adler32 {found.adler32}.")
    lines += [f"{found.path}: {found.error}"] * bool(found.error)
    common.emit(found, as_json, "\n".join(lines))
    if found.error:
        raise typer.Exit(common.Exit.FAILED)


def pins(
    name: LibraryOption = MAIN,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    data: DataOption = None,
    as_json: JsonOption = False,
) -> None:
    """List the files that the gateway holds at the site, or may have left pinned there."""
    from carousel.tape.gateway import record

    site = Site(cluster)
    _gateway(site, name)
    folders = [data] if data else list(map(site.data, site.cluster.services_of(name)))
    if (absent := [folder for folder in folders if not folder.is_dir()]) == folders:
        raise BadInput(f"{absent[0]} does not exist: run this where the tape service runs")
    for folder in absent:
        common.warn(f"{folder.name} has a record of its own: run this where that runs too.")
    found = [pin for folder in folders for pin in record.pins(folder)]
    rows = [
        (pin.state, f"{datetime.fromtimestamp(pin.since_s, UTC):%F %T}", pin.request, pin.path)
        for pin in found
    ]
    text = common.table(["STATE", "SINCE (UTC)", "REQUEST", "PATH"], rows)
    common.emit([pin._asdict() for pin in found], as_json, text if found else "No pins.")


def serve(
    token_file: Annotated[Path, typer.Option(metavar="FILE", help="The bearer token to expect.")],
    dialect: Annotated[str, typer.Option(help="dcache, eos or storm.")] = "dcache",
    port: Annotated[int, typer.Option(min=1, max=65_535, help="On loopback.")] = 8_443,
    cache: Annotated[str, typer.Option(metavar="SIZE", help="The site's own disk.")] = "100TB",
    library: Annotated[
        Path | None,
        typer.Option(metavar="TOML", help="The keys of a [tape] table, in place of a cluster's."),
    ] = None,
    reread: Annotated[
        bool, typer.Option("--reread", help="Read a downloaded file anew if it is staged again.")
    ] = False,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    journal: JournalOption = None,
) -> None:
    """Serve the simulated library through the WLCG Tape REST API, as a site would."""
    from carousel.net import process
    from carousel.tape.rest import dialects, server

    config = server.read_library(library) if library else _library(Site(cluster), MAIN)
    folder = (library.parent if library else cluster) / config.path
    cache_bytes = units.parse_size(cache)
    spoken = msgspec.structs.replace(dialects.named(dialect), rereads=reread)
    process.run("site", server.run(config, folder, spoken, port, cache_bytes, token_file, journal))


def _library(site: Site, name: str) -> LibraryConfig:
    if not isinstance(tape := site.cluster.tape_of(name), LibraryConfig):
        raise BadInput(f"{site.folder} uses a site's tape system, not the simulated library")
    return tape


def _gateway(site: Site, name: str) -> AnyGatewayConfig:
    if not isinstance(tape := site.cluster.tape_of(name), AnyGatewayConfig):
        table = "[tape]" if name == MAIN else f"[library.{name}]"
        raise BadInput(f"{site.folder} uses the simulated library: {table} needs a site's `kind`")
    return tape
