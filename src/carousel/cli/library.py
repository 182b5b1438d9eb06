"""`carousel library`: the simulated library's cartridges, and a site's tape system."""

import shlex
from pathlib import Path
from typing import Annotated

import typer

from carousel import units
from carousel.cli import common
from carousel.cli.common import DEFAULT_CLUSTER, ClusterOption, JsonOption
from carousel.config import LibraryConfig, Site
from carousel.errors import BadInput, CarouselError

SHOWN_SKIPS = 5


def register(app: typer.Typer) -> None:
    group = typer.Typer(no_args_is_help=True, help="Put files on tape, and check the tape system.")
    for command in (ingest, verify):
        group.command()(command)
    app.add_typer(group, name="library", rich_help_panel=common.START)


def ingest(
    folder: Annotated[Path, typer.Argument(help="Its files are only read.")],
    inventory: Annotated[
        Path | None,
        typer.Option(metavar="CSV", help="Where to list them.", show_default="CLUSTER/DATASET.csv"),
    ] = None,
    dataset: Annotated[
        str | None,
        typer.Option(help="Files are named /DATASET/PATH.", show_default="the folder's name"),
    ] = None,
    cartridge_size: Annotated[
        str | None,
        typer.Option(metavar="SIZE", help="Such as 2GB.", show_default="4 cartridges a drive"),
    ] = None,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Lay a folder's files out on new simulated cartridges, and write their inventory."""
    from carousel.tape import ingest as laying

    site = Site(cluster)
    size_bytes = units.parse_size(cartridge_size) if cartridge_size else None
    done = laying.ingest(folder, cluster, _library(site), inventory, dataset, size_bytes)
    for path in done.skipped[:SHOWN_SKIPS]:
        common.warn(f"Skipped {path}: not a plain file or folder of yours.")
    if len(done.skipped) > SHOWN_SKIPS:
        common.warn(f"Skipped {len(done.skipped) - SHOWN_SKIPS:,} more; --json lists them all.")
    common.emit(
        done,
        as_json,
        f"Wrote {done.files:,} files ({units.size(done.bytes)}) of dataset {done.dataset} to "
        f"{len(done.cartridges):,} cartridges.\n"
        f"Next: carousel inventory add {shlex.quote(done.inventory)}",
    )


def verify(cluster: ClusterOption = DEFAULT_CLUSTER, as_json: JsonOption = False) -> None:
    """Read every simulated cartridge, and check it against the checksums it was written with."""
    from carousel.tape.cartridge import Shelf

    site = Site(cluster)
    shelf = Shelf(site.folder / _library(site).path)
    sound, damaged = {}, {}
    for label in shelf.labels():
        try:
            cartridge = shelf.open(label)
            cartridge.verify()
            sound[label] = cartridge.sha256.hex()
        except CarouselError as error:
            damaged[label] = str(error)
    if not sound and not damaged:
        raise BadInput(f"{shelf.folder} has no cartridges: run `carousel library ingest`")
    lines = [*damaged.values(), f"{len(sound):,} cartridges unchanged, {len(damaged):,} damaged."]
    common.emit({"sha256": sound, "damaged": damaged}, as_json, "\n".join(lines))
    if damaged:
        raise typer.Exit(common.Exit.FAILED)


def _library(site: Site) -> LibraryConfig:
    if not isinstance(site.cluster.tape, LibraryConfig):
        raise BadInput(f"{site.folder} uses a site's tape system, not the simulated library")
    return site.cluster.tape
