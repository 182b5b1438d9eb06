"""`trial` and `approve`, for a production that was submitted with `--first`."""

import textwrap
from typing import TYPE_CHECKING, Annotated

import typer

from carousel.cli import common, views
from carousel.cli.common import DEFAULT_CLUSTER, CampaignArgument, ClusterOption, Exit, JsonOption
from carousel.cli.sending import send
from carousel.common.units import count, duration, size
from carousel.protocol.commands import Approve

if TYPE_CHECKING:
    from carousel.client import Client
    from carousel.protocol.api import TrialFigures, TrialReport


def trial(
    campaign: CampaignArgument,
    wait: Annotated[bool, typer.Option(help="First wait until the trial stands still.")] = True,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """Report on a production's trial, and on what it implies for the whole.

    Exits with 0 if the trial can be approved, and with 7 if some task or step has no output.
    """
    with common.connect(cluster) as client:
        show(client, [campaign], wait, as_json)


def show(client: "Client", campaigns: list[str], wait: bool, as_json: bool) -> None:
    """Report on the trial of each production that has one of these campaigns, and exit."""
    from carousel.cli.progress import Bars

    reports: list[TrialReport] = []
    for name in campaigns:
        if not any(name == it.name for report in reports for it in report.campaigns):
            with Bars() as bars:
                reports.append(client.trial(name, wait, bars.campaigns))
    text = "\n\n".join(map(_report, reports))
    common.emit(reports if len(reports) > 1 else reports[0], as_json, text)
    raise typer.Exit(Exit.INCOMPLETE if any(it.shortcomings for it in reports) else Exit.OK)


def _report(report: "TrialReport") -> str:
    head = report.campaigns[0].name
    title = (
        f"The trial has {report.tasks:,} of {count(report.whole_tasks, 'task')} of {head}, on "
        f"{count(report.cartridges, 'cartridge')}."
    )
    advice = f"If the results are right: carousel approve {head} --reason TEXT"
    if report.shortcomings:
        advice = (
            f"The trial is not complete: {'; '.join(report.shortcomings)}.\n"
            "`carousel why NAME` says why. After `carousel amend NAME ...`, the trial runs again."
        )
    return "\n\n".join([title, *map(_campaign, report.campaigns), advice])


def _campaign(it: "TrialFigures") -> str:
    title = f"{it.name}, revision {it.revision}: {count(it.committed, 'task')} committed"
    lines = [title + f", {it.held:,} held" * bool(it.held)]
    if it.committed:
        lines.append(textwrap.indent(_table(it), "  "))
    for failure in it.failures:
        tail = "\n".join(failure.log_tail.splitlines()[-views.LOG_TAIL_LINES :])
        lines.append(
            f"  {count(failure.attempts, 'attempt')} of {count(failure.tasks, 'task')} failed, "
            f"such as task {failure.task}: {failure.cause}"
        )
        lines += [textwrap.indent(tail, "    | ")] * bool(tail)
    return "\n".join(lines)


def _table(it: "TrialFigures") -> str:
    tasks, scale = it.committed, it.scale
    rows = [["tasks", f"{tasks:,}", "", "", f"{it.whole_tasks:,}"]]
    if it.held:
        whole_held = it.whole_tasks * it.held / (tasks + it.held)
        rows.append(["held", f"{it.held:,}", "", "", f"{whole_held:,.0f}"])
    for name, form, total, most in (
        ("run time", duration, it.seconds, it.most_seconds),
        ("CPU time", duration, it.cpu_seconds, None),
        ("output", size, it.output_bytes, it.most_output_bytes),
    ):
        largest = "" if most is None else form(most)
        rows.append([name, form(total), form(total / tasks), largest, form(total * scale)])
    rows.append(["memory", "", "", size(it.peak_memory_bytes), ""])
    for name, number in it.counters.items():
        each, whole = float(number) / tasks, float(number) * scale
        rows.append([name, f"{number:,}", _rounded(each), "", _rounded(whole)])
    return common.table(["", ">TRIAL", ">A TASK", ">AT MOST", ">WHOLE, ABOUT"], rows)


def _rounded(number: float) -> str:
    return f"{number:,.0f}" if 1_000 <= abs(number) < 1e18 else f"{number:.4g}"


def approve(
    campaign: CampaignArgument,
    reason: Annotated[str, typer.Option(metavar="TEXT", help="What you checked, for the record.")],
    anyway: Annotated[
        bool, typer.Option("--anyway", help="Even if tasks of the trial have no output.")
    ] = False,
    dry_run: common.DryRunOption = False,
    cluster: ClusterOption = DEFAULT_CLUSTER,
    as_json: JsonOption = False,
) -> None:
    """End a production's trial: its outputs are delivered, and all its other tasks run."""
    command = Approve(campaign=campaign, reason=reason, anyway=anyway, dry_run=dry_run)
    send(cluster, command, as_json)


def register(app: typer.Typer) -> None:
    for command in (trial, approve):
        app.command(rich_help_panel=common.CAMPAIGNS)(command)
