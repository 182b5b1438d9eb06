"""`carousel rehearse`."""

import math
import signal
import time
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from carousel.cli import common
from carousel.common import units
from carousel.errors import BadInput
from carousel.rehearsal.options import Dialect, Fault, Options

if TYPE_CHECKING:
    from carousel.rehearsal.play import Play
    from carousel.rehearsal.run import Summary

PROGRESS_EVERY_S = 5.0


class _Progress:
    """A line on stderr now and then, which also reads well in a log."""

    def __init__(self) -> None:
        self._next_at = time.monotonic() + PROGRESS_EVERY_S

    def __call__(self, play: "Play") -> None:
        now, status = time.monotonic(), play.status
        if now < self._next_at:
            return
        self._next_at = now + PROGRESS_EVERY_S
        reading = sum(drive.state == "reading" for drive in status.tape.drives)
        used_bytes = status.buffer.staged_bytes + status.buffer.arriving_bytes
        common.warn(
            f"{units.duration(max(play.origin.scenario_s(now), 0)):>10}"
            f"  {play.percent:6.2f}% committed"
            f"  {reading}/{len(status.tape.drives)} drives reading"
            f"  {sum(pool.busy for pool in status.pools):,}"
            f"/{sum(pool.slots for pool in status.pools):,} slots busy"
            f"  buffer {used_bytes / max(status.buffer.cap_bytes, 1):.0%}"
        )


def rehearse(
    scenario: Annotated[Path, typer.Argument(help="The folder that holds scenario.toml.")],
    time_scale: Annotated[
        float, typer.Option(metavar="K", help="Scenario seconds in one wall-clock second.")
    ],
    trace: Annotated[Path, typer.Option(metavar="DIR", help="Write the trace here.")],
    coordinators: Annotated[int, typer.Option(min=1, max=5, help="1, 3 or 5.")] = 3,
    storage_nodes: Annotated[int, typer.Option(min=2, max=100, help="How many.")] = 3,
    worker_processes: Annotated[
        int | None,
        typer.Option(min=1, help="Processes that the workers share.", show_default="enough"),
    ] = None,
    file_size: Annotated[
        str | None,
        typer.Option(metavar="SIZE", help="Mean size of a scaled file.", show_default="up to 4kB"),
    ] = None,
    faults: Annotated[
        int | None,
        typer.Option(metavar="SEED", help="Kill, pause, restart and wipe nodes at random."),
    ] = None,
    fault: Annotated[
        list[str] | None,
        typer.Option(
            metavar="PERCENT:KIND:TARGET:SECONDS",
            help="One fault, such as `50:kill:leader:10`. May be repeated.",
        ),
    ] = None,
    tape_api: Annotated[
        Dialect | None, typer.Option(help="Recall through the Tape REST API, in this dialect.")
    ] = None,
    hide_positions: Annotated[
        bool, typer.Option("--hide-positions", help="With --tape-api: list no cartridges.")
    ] = False,
    keep: Annotated[
        Path | None, typer.Option(metavar="DIR", help="Put the cluster here, and keep it.")
    ] = None,
    as_json: common.JsonOption = False,
) -> None:
    """Play a scenario on a real local cluster, check every output, and write its trace.

    Exits with 1 if a promise was broken.
    """
    from carousel.rehearsal import run

    if not 0 < time_scale < math.inf:
        raise BadInput("--time-scale must be a number above 0")
    if hide_positions and not tape_api:
        raise BadInput("--hide-positions needs --tape-api: only a site finds files by name")
    options = Options(
        time_scale=time_scale,
        trace=trace,
        coordinators=coordinators,
        storage_nodes=storage_nodes,
        worker_processes=worker_processes,
        file_bytes=max(units.parse_size(file_size), 1) if file_size else None,
        seed=faults,
        faults=tuple(Fault.parse(text) for text in fault or []),
        tape_api=tape_api,
        hide_positions=hide_positions,
        keep=keep,
    )
    # As for Ctrl-C: the nodes are stopped, and the temporary folder is removed.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    summary = run.rehearse(scenario, options, _Progress())
    common.emit(summary, as_json, _describe(summary, options))
    if summary.violations:
        raise typer.Exit(common.Exit.FAILED)


def _describe(summary: "Summary", options: Options) -> str:
    lines = [
        f"{summary.tasks:,} tasks committed in {summary.days:.2f} days"
        f" ({units.duration(summary.wall_s)} on the wall clock).",
        f"Every checksum was checked, and {summary.outputs_read_back:,} outputs were read back.",
        f"The disks held at most {summary.disk_peak_share:.1%} of the cap,"
        f" and the slowest removal took {units.duration(summary.slowest_removal_s)}.",
    ]
    if summary.faults:
        counts = ", ".join(f"{count} {kind}" for kind, count in sorted(summary.faults.items()))
        seed = "" if options.seed is None else f" of seed {options.seed}"
        lines.append(f"Faults{seed}: {counts}.")
    if summary.retried_by_owner:
        lines.append(f"Retried: {units.count(summary.retried_by_owner, 'held task')}.")
    if summary.tape_api:
        lines.append(f"At the tape site: {summary.tape_api}.")
    lines += [f"VIOLATION: {what}: {case}" for what, case in summary.violations.items()]
    lines += [] if summary.violations else ["No promise was broken."]
    lines += [f"The cluster and its logs are kept in {summary.kept}."] if summary.kept else []
    return "\n".join([*lines, f"The trace is in {options.trace}."])


def register(app: typer.Typer) -> None:
    app.command(rich_help_panel=common.STUDY)(rehearse)
