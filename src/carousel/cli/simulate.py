"""`carousel simulate`: the real core in virtual time."""

from pathlib import Path
from typing import Annotated, Literal

import typer

from carousel.cli import common
from carousel.cli.common import JsonOption

PolicyName = Literal[
    "carousel", "on-demand", "window", "window-fullest", "window-in-step", "window-keep"
]
MAX_TICK_S = 300  # the time that a release may take


def register(app: typer.Typer) -> None:
    app.command(rich_help_panel=common.STUDY)(simulate)


def simulate(
    scenario: Annotated[Path, typer.Argument(help="A folder with a scenario.toml.")],
    trace: Annotated[
        Path | None, typer.Option(metavar="DIR", help="Write a trace for the referee here.")
    ] = None,
    report: Annotated[
        Path | None, typer.Option(metavar="FILE.html", help="Draw the run as one web page.")
    ] = None,
    seed: Annotated[int, typer.Option(min=0, help="The same seed gives the same run.")] = 0,
    policy: Annotated[
        PolicyName, typer.Option(help="The real scheduler, or a baseline to compare it with.")
    ] = "carousel",
    storage_nodes: Annotated[
        int | None,
        typer.Option(
            min=1,
            max=100,
            help="Split the buffer over this many nodes.",
            show_default="3, or 1 if the files are large beside the buffer",
        ),
    ] = None,
    tick: Annotated[
        float | None,
        typer.Option(
            min=0.001,
            max=MAX_TICK_S,
            metavar="SECONDS",
            help="How long news takes to reach the core. Shorter is slower.",
            show_default="a fiftieth of a task's run time",
        ),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Play a scenario against the coordinators' own core, in virtual time.

    Exits with 0 if every task committed, and 1 if a campaign was refused or could not finish.
    """
    from carousel.errors import BadInput
    from carousel.locality import heap
    from carousel.sim import policies, summary, world
    from carousel.sim.scenario import load

    if report and (report.is_dir() or not report.parent.is_dir()):
        raise BadInput(f"cannot write {report}: name a file in a folder that exists")
    loaded = load(scenario)
    heap.reuse_warm_blocks()
    if loaded.others and policy != "carousel":
        raise BadInput(f"the policy {policy} knows only one library")
    run = world.simulate(loaded, policies.POLICIES[policy], trace, seed, tick, storage_nodes)
    if report:
        summary.draw(report, loaded, run, policy)
    common.emit(run.summary, as_json, summary.describe(run.summary))
    if run.summary.outcome != "finished":
        raise typer.Exit(common.Exit.FAILED)
