"""`carousel demo`."""

import tempfile
from contextlib import ExitStack
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from carousel.cli import common
from carousel.common.units import duration, size
from carousel.errors import Conflict

if TYPE_CHECKING:
    from carousel.demo.verdict import Summary


def demo(
    files: Annotated[
        int, typer.Option(min=100, max=100_000, help="In the archive; about 100 are read a second.")
    ] = 4_000,
    keep: Annotated[
        Path | None, typer.Option(metavar="DIR", help="Work in this new folder, and leave it.")
    ] = None,
    as_json: common.JsonOption = False,
) -> None:
    """Watch three campaigns share a small archive on a real cluster, and lose the leader half-way.

    It takes about a minute, and ends by checking each of the five promises.
    """
    from carousel.cli.progress import Bars
    from carousel.demo import archive, show
    from carousel.protocol.status import Status

    def watch(status: Status) -> None:
        bars.campaigns(status.campaigns)
        scale, buffer, drives = archive.LIBRARY.size_scale, status.buffer, status.tape.drives
        note = f"{size(buffer.staged_bytes * scale)} of {size(buffer.cap_bytes * scale)}"
        bars.gauge("buffer", buffer.staged_bytes / buffer.cap_bytes, note)
        reading = sum(drive.state == "reading" for drive in drives) / max(len(drives), 1)
        bars.gauge("drives", reading, " ".join(drive.cartridge or "-" for drive in drives))

    if keep and keep.exists():
        raise Conflict(f"{keep} exists already: name a new folder")
    with ExitStack() as stack:
        folder = keep or Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="carousel-")))
        bars = stack.enter_context(Bars())
        summary = show.run(folder.resolve(), files, show.Audience(bars.tell, bars.offer, watch))
    common.emit(summary, as_json, _describe(summary))
    if not all(promise.kept for promise in summary.promises):
        raise typer.Exit(common.Exit.FAILED)


def _describe(run: "Summary") -> str:
    lines = [
        "",
        f"Time      {run.seconds:.1f} s for {run.tasks:,} tasks; the drives allow no less than "
        f"{run.bound_s:.1f} s ({run.bound_s / run.seconds:.0%})",
        f"Tape      {size(run.read_bytes)} read for {size(run.declared_bytes)} of inputs, "
        f"{run.read_bytes / run.mounts / 1e9:,.0f} GB a mount over {run.mounts} mounts",
        f"Buffer    at most {size(run.peak_buffer_bytes)}, under a cap of {size(run.cap_bytes)}",
    ]
    if run.failover_s is not None:
        lines.append(f"Failover  commits resumed {duration(run.failover_s)} after the kill")
    lines.append("")
    for number, promise in enumerate(run.promises, 1):
        mark = "kept  " if promise.kept else "BROKEN"
        lines.append(f"{mark}  {number}. {promise.what}: {promise.evidence}")
    return "\n".join(lines)


def register(app: typer.Typer) -> None:
    app.command(rich_help_panel=common.START)(demo)
