"""`carousel pilots`."""

import logging
import signal
import sys
import sysconfig
from contextlib import suppress
from functools import partial
from importlib.resources import files as package_files
from pathlib import Path
from typing import Annotated

import typer

from carousel.cli import common
from carousel.cli.common import option
from carousel.common import files, units
from carousel.errors import BadInput

LEAST_EVERY_S = 0.1


SubmitOptions = Annotated[
    list[str] | None,
    typer.Argument(metavar="[-- OPTIONS...]", help="For `sbatch` or `condor_submit`."),
]
Slots = Annotated[
    int | None, typer.Option(min=1, help="Tasks at a time in each.", show_default="one a core")
]


def pilots(
    bundle: Annotated[Path, option("DIR", "What `carousel bundle worker` has made.")],
    most: Annotated[int, typer.Option("--max", min=0, help="Pilots, queued or running.")],
    submit_options: SubmitOptions = None,
    cluster: common.ClusterOption = common.DEFAULT_CLUSTER,
    pool: Annotated[str | None, option("NAME", "The pool to fill.", "the only pool")] = None,
    slurm: Annotated[bool, typer.Option("--slurm/--condor", help="The batch system.")] = True,
    script: Annotated[
        Path | None, option("FILE", "Your copy of its pilot script.", "that of `deploy-files`")
    ] = None,
    slots: Slots = None,
    idle_timeout: Annotated[
        str, option("DURATION", "A pilot leaves after this long without work.")
    ] = "10m",
    logs: Annotated[Path | None, option("DIR", "For the pilots' logs.", "pilots-POOL")] = None,
    every: Annotated[str, option("DURATION", "Between two looks at the queue.")] = "30s",
) -> None:
    """Keep as many pilots in Slurm or HTCondor as a pool's tasks can use, until stopped.

    Stopping it leaves the pilots as they are, and the next one takes them over.
    """
    from carousel.config import Site
    from carousel.net import process, security
    from carousel.pilots import batch, service
    from carousel.pilots.factory import Factory

    site, idle_s = Site(cluster), units.parse_duration(idle_timeout)
    every_s, pools = max(units.parse_duration(every), LEAST_EVERY_S), site.cluster.pools
    if pool and pool not in pools:
        with common.connect(cluster) as client:
            pools = client.capacity().pools
    if (pool := pool or (pools[0] if len(pools) == 1 else "")) not in pools:
        raise BadInput(f"choose a pool with --pool: {', '.join(pools)}")
    theirs = Site(bundle)
    tokens = {path.name.partition(".")[0] for path in theirs.secrets.glob("*.token")}
    if theirs.cluster.id != site.cluster.id or tokens != {"worker"}:
        raise BadInput(
            f"{bundle} must hold this cluster's worker token, and no other: "
            "make one with `carousel bundle worker --to DIR`"
        )
    security.token(theirs, "worker")
    shipped = package_files("carousel") / "deploy/pilots" / f"worker.{'sbatch' if slurm else 'sub'}"
    recipe = batch.Recipe(
        name=f"carousel-{site.cluster.id[:8]}-{pool}",
        script=(script or Path(str(shipped))).resolve(strict=True),
        carousel=Path(sysconfig.get_path("scripts"), "carousel"),
        bundle=bundle.absolute(),
        pool=pool,
        logs=(logs or Path(f"pilots-{pool}")).absolute(),
        worker_options=[f"--idle-timeout={idle_s:.3f}s", *[f"--slots={slots}"] * bool(slots)],
        submit_options=submit_options or [],
    )
    system = batch.Slurm(recipe) if slurm else batch.HTCondor(recipe)
    factory = Factory(system, most, idle_s, slots, partial(service.log_end, recipe.logs))
    process.log_as("pilots")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    with files.locked(recipe.logs), common.connect(cluster) as client, suppress(KeyboardInterrupt):
        logging.getLogger(__name__).info("keeping up to %d jobs named %s", most, recipe.name)
        service.serve(client, factory, pool, recipe.logs, every_s)


def register(app: typer.Typer) -> None:
    app.command(rich_help_panel=common.NODES)(pilots)
