"""`carousel ls` and `carousel get`: the archive as folders and files."""

import signal
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from carousel.cli import common
from carousel.cli.common import DEFAULT_CLUSTER, ClusterOption, JsonOption
from carousel.common import units

if TYPE_CHECKING:
    from carousel.client.answers import Downloaded
    from carousel.client.listing import Entry


def ls(
    path: Annotated[str, typer.Argument(help="A folder, a file, or a pattern in quotes.")] = "/",
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """List a folder of the archive, with where each file is now."""
    with common.connect(cluster) as client:
        entries = client.ls(path)
    rows = ([it.name, units.size(it.size), it.files, _where(it)] for it in entries)
    text = "" if as_json else common.table(["NAME", ">SIZE", ">FILES", "WHERE"], rows)
    common.emit(entries, as_json, text)


def _where(entry: "Entry") -> str:
    if entry.name.endswith("/"):
        counts = {"on disk": entry.on_disk, "being read": entry.coming}
        counts["on tape"] = entry.files - entry.on_disk - entry.coming
        return ", ".join(f"{count:,} {words}" for words, count in counts.items() if count)
    tape = f"tape {entry.cartridge}" if entry.cartridge else "tape"
    return "disk" if entry.on_disk else f"being read from {tape}" if entry.coming else tape


def get(
    patterns: Annotated[
        list[str],
        typer.Argument(metavar="PATTERN...", help="Files, folders, or patterns in quotes."),
    ],
    to: Annotated[
        Path, common.option("DIR", "Each file goes to its whole path under it.")
    ] = Path(),
    overwrite: Annotated[
        bool, typer.Option("--overwrite", help="Replace files that have other content.")
    ] = False,
    priority: Annotated[int, common.option("N", "Among your own campaigns and requests.")] = 0,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Recall files from tape into a folder, and check each. Run it again to go on."""
    from carousel.cli.progress import Bars
    from carousel.client.downloads import progress_line, summary

    def watch(so_far: "Downloaded") -> None:
        bars.show("get", so_far.done_bytes, so_far.bytes, progress_line(so_far))
        if so_far.request:
            bars.tell_if_lasting(so_far.request)

    signal.signal(signal.SIGTERM, lambda *_: sys.exit(128 + signal.SIGTERM))
    with common.connect(cluster) as client, Bars() as bars:
        result = client.get(patterns, to, overwrite, watch, priority)
        bars.show("get", result.done_bytes, result.bytes, summary(result))
    for problem in result.problems:
        common.warn(problem)
    if result.retired:
        lost = units.count(len(result.retired), "retired file")
        common.warn(f"this leaves out {lost}, such as {result.retired[0]}. --json names all")
    text = f"{summary(result)} in {to}"
    text += f"; {result.already_there:,} were there already" * bool(result.already_there)
    text += f"; {result.failed:,} failed" * bool(result.failed)
    common.emit(result, as_json, text)
    if result.failed:
        raise typer.Exit(common.Exit.INCOMPLETE)


def register(app: typer.Typer) -> None:
    app.command(rich_help_panel=common.SEE)(ls)
    app.command(rich_help_panel=common.CAMPAIGNS)(get)
