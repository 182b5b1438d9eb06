"""`carousel worker`."""

import signal
import socket
import tempfile
import time
from pathlib import Path
from typing import Annotated

import typer

from carousel.cli import common
from carousel.cli.common import option
from carousel.common import units
from carousel.errors import BadInput

CACHE_FRACTION = 0.1  # of the scratch space, unless --cache says otherwise
MAX_SLOTS = 100_000

Gpus = Annotated[
    str | None,
    typer.Option(metavar="ID,ID", envvar="CUDA_VISIBLE_DEVICES", help="Devices for tasks."),
]
# Its variable also reaches the workers of `carousel up`.
HideSecrets = Annotated[
    bool,
    typer.Option(
        envvar="CAROUSEL_HIDE_SECRETS",
        help="Hide `secrets/` from commands. Setuid programs then do not work.",
    ),
]


def worker(
    cluster: common.ClusterOption = common.DEFAULT_CLUSTER,
    pool: Annotated[str | None, option("NAME", "The pool to join.", "the only pool")] = None,
    slots: Annotated[
        int | None,
        typer.Option(min=1, max=MAX_SLOTS, help="Tasks at a time.", show_default="one a core"),
    ] = None,
    name: Annotated[str | None, option("HOST", "Its name in `status`.", "the host's")] = None,
    scratch: Annotated[
        Path | None, option("DIR", "Where tasks get their folders.", "$TMPDIR")
    ] = None,
    cores: Annotated[
        int | None, typer.Option(min=1, help="Cores for tasks.", show_default="all it may use")
    ] = None,
    memory: Annotated[str | None, option("SIZE", "Memory for tasks.", "all it may use")] = None,
    gpus: Gpus = None,
    scratch_size: Annotated[
        str | None, option("SIZE", "Disk for tasks and the cache.", "what is free")
    ] = None,
    cache: Annotated[
        str | None, option("SIZE", "Disk for shared inputs.", "a tenth of the scratch")
    ] = None,
    deadline: Annotated[
        str | None, option("DURATION", "Hand back all work after this long.", "never")
    ] = None,
    idle_timeout: Annotated[
        str | None, option("DURATION", "Leave after this long without work.", "never")
    ] = None,
    proxy: Annotated[
        str | None, option("URL", "Reach the cluster through this HTTP proxy.", "none")
    ] = None,
    hide_secrets: HideSecrets = True,
    journal: common.JournalOption = None,
) -> None:
    """Run tasks. A worker only dials out and needs no root, so any batch job can be one.

    USR1 drains it: it finishes what runs, then leaves. TERM hands its work back at once.
    """
    from carousel.config import Site
    from carousel.net import process
    from carousel.net.proxy import use as use_proxy
    from carousel.protocol.worker import Resources
    from carousel.worker import machine, pilot
    from carousel.worker.node import Offer

    site, scratch = Site(cluster), scratch or Path(tempfile.gettempdir())
    if proxy:
        use_proxy(site, proxy)
    if pool is None and len(site.cluster.pools) > 1:
        raise BadInput(f"choose a pool with --pool: {', '.join(site.cluster.pools)}")
    disk_bytes = units.parse_size(scratch_size) if scratch_size else machine.free_bytes(scratch)
    cache_bytes = units.parse_size(cache) if cache else int(disk_bytes * CACHE_FRACTION)
    if cache_bytes >= disk_bytes:
        raise BadInput(f"the cache leaves tasks none of the {units.size(disk_bytes)} of scratch")
    cores = cores or machine.cores()
    memory_bytes = units.parse_size(memory) if memory else machine.memory_bytes()
    devices = machine.gpus(gpus or "")
    offer = Offer(
        host=name or socket.gethostname(),
        pool=pool or site.cluster.pools[0],
        slots=slots or cores,
        resources=Resources(cores, memory_bytes, disk_bytes - cache_bytes, len(devices)),
        gpus=devices,
        deadline=time.monotonic() + units.parse_duration(deadline) if deadline else None,
    )
    idle_timeout_s = units.parse_duration(idle_timeout) if idle_timeout else None
    settings = pilot.Settings(offer, scratch, cache_bytes, idle_timeout_s, journal, hide_secrets)
    process.run(offer.host, pilot.run(site, settings))
    signal.signal(signal.SIGUSR1, signal.SIG_IGN)  # a drain that comes as it leaves


def register(app: typer.Typer) -> None:
    app.command(rich_help_panel=common.NODES)(worker)
