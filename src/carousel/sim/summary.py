"""A simulated run for people: a few lines of text, or a page of charts."""

from pathlib import Path

from msgspec.structs import asdict

from carousel.common.units import count, duration, size
from carousel.sim.scenario import Scenario
from carousel.sim.world import Simulation, Summary
from carousel.web import report


def _drive_seconds(summary: Summary) -> dict[str, float]:
    return {key.removesuffix("_s"): seconds for key, seconds in asdict(summary.drive_time).items()}


def _ending(summary: Summary) -> dict[str, str]:
    end = duration(summary.end_s)
    if summary.outcome != "refused":
        return {"Stuck after" if summary.outcome == "stuck" else "Finished in": end}
    refused = sum(bool(campaign.problem) for campaign in summary.campaigns)
    rest = {"The rest took": end} if refused < len(summary.campaigns) else {}
    return {"Refused": f"{refused} of {count(len(summary.campaigns), 'campaign')}"} | rest


def _facts(summary: Summary) -> dict[str, str]:
    totals = summary.totals
    return {
        **_ending(summary),
        "Read from tape": size(totals.read_bytes),
        "Mounts": f"{totals.mounts:,}",
        "Read per mount": size(totals.read_bytes / max(totals.mounts, 1)),
        "Peak buffer": f"{size(totals.peak_buffer_bytes)} of {size(summary.cap_bytes)}",
    }


def describe(summary: Summary) -> str:
    spent = _drive_seconds(summary)
    shares = [f"{what} {s / sum(spent.values()):.1%}" for what, s in spent.items() if s >= 1]
    facts = _facts(summary) | {"Drive time": ", ".join(shares) or "none"}
    if summary.retried_by_owner:
        facts["Owner"] = f"had to retry a held task {count(summary.retried_by_owner, 'time')}"
    lines = [f"{label:<16}{text}" for label, text in facts.items()] + [""]
    width = max(len(campaign.name) for campaign in summary.campaigns) + 2
    for campaign in summary.campaigns:
        fate = campaign.problem or f"done {duration(campaign.end_s or 0)} into the run"
        tasks = count(campaign.tasks, "task")
        lines.append(f"{campaign.name:<{width}}{campaign.committed:,} of {tasks}: {fate}")
    return "\n".join(lines)


def draw(path: Path, scenario: Scenario, run: Simulation, policy: str) -> None:
    summary = run.summary
    page = report.Run(
        title=f"{scenario.folder.resolve().name}, simulated with the {policy} policy",
        end_s=summary.end_s,
        cap_bytes=scenario.cap_bytes,
        drives=len(scenario.drives),
        drive_bytes_per_s=scenario.bytes_per_s / len(scenario.drives),
        tasks={campaign.name: campaign.tasks for campaign in summary.campaigns},
        samples=run.samples,
        mounts=run.mounts,
        drive_time=_drive_seconds(summary),
        facts=_facts(summary),
        finished_s={campaign.name: campaign.end_s for campaign in summary.campaigns},
        problems={c.name: c.problem for c in summary.campaigns if c.problem},
    )
    report.write(path, page)
