"""The cluster's answers, in words and columns."""

import textwrap
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any

from carousel.cli.common import table
from carousel.common.units import count, duration, moment, size, spelled_out
from carousel.protocol import excuses, shell
from carousel.protocol.alarms import Alarm
from carousel.protocol.api import Audit, CampaignDetail, Counters, FailureGroup, Moment, Story
from carousel.protocol.commands import Sent
from carousel.protocol.status import (
    CampaignQuery,
    CampaignStatus,
    Status,
    TapeServiceStatus,
    TapeStatus,
)
from carousel.protocol.tape import cartridges_text, qualified

if TYPE_CHECKING:
    from carousel.client.answers import Books, Fetched, Linked

QUEUE_ROWS = 10
ENDED_ROWS = 10
LOG_TAIL_LINES = 10
SETTLING = "The leader is new, and has yet to hear from every node: some figures are too low."


def status(now: Status, everything: bool, query: CampaignQuery | None = None) -> str:
    query = query or CampaignQuery()
    chosen = query != CampaignQuery()  # so each row was asked for
    ended = [c for c in now.campaigns if c.ended and c.attention != "alarm"]
    hidden = {c.name for c in ([] if everything or chosen else ended[:-ENDED_ROWS])}
    shown = [c for c in now.campaigns if c.name not in hidden]
    if query.sort == "urgent":
        shown.sort(key=lambda c: (c.urgency(now.at), c.ended))
    none = (
        "No campaign is on this page." if now.campaign_counts else "No campaign has been submitted."
    )
    parts = [
        SETTLING * now.settling,
        "\n".join(map(_alarm, now.alarm_details)),
        "\n".join(f"Stopped: {stop.text}. To undo: {stop.undo}" for stop in now.stops),
        _campaigns(shown) if shown else none,
        _left_out(now, len(shown), len(hidden)),
        "\n".join(why(c) for c in shown if needs_explaining(c)),
        _no_forecasts(shown),
        "\n".join([_buffer(now), _tape(now), *_pools(now), *_health(now)]),
        _libraries(now.tape),
        _drives(now.tape, now.at),
        _queue(now.tape, now.at, None if everything else QUEUE_ROWS),
        _nodes(now) if everything else "",
    ]
    return "\n\n".join(filter(None, parts))


def _alarm(alarm: Alarm) -> str:
    host = f"host {alarm.host}; " if alarm.host else ""
    return f"ALARM: {alarm.text}\n  ({host}{alarm.urgency})"


def _left_out(now: Status, shown: int, hidden: int) -> str:
    if now.campaigns_matching <= len(now.campaigns):
        return f"--all shows {count(hidden, 'earlier campaign')} too." * bool(hidden)
    counts = ", ".join(f"{number:,} {state}" for state, number in now.campaign_counts.items())
    return (
        f"These are {shown:,} of {count(now.campaigns_matching, 'campaign')}. Of all: {counts}."
        "\n--search, --state, --owner, --group, --sort and --page choose others; --all shows all."
    )


def needs_explaining(campaign: CampaignStatus) -> bool:
    return campaign.attention != "none" or campaign.waits_its_turn


def _no_forecasts(campaigns: Sequence[CampaignStatus]) -> str:
    by_reason: dict[str, list[str]] = {}
    for row in campaigns:
        if row.no_forecast and not needs_explaining(row):
            by_reason.setdefault(row.no_forecast, []).append(row.name)
    return "\n".join(
        f"No forecast for {', '.join(names)}: {reason}" for reason, names in by_reason.items()
    )


def _campaigns(campaigns: Sequence[CampaignStatus]) -> str:
    header = ["CAMPAIGN", "STATE", ">COMMITTED", ">TASKS", ">%", ">READY", ">RUNNING", ">HELD"]
    rows = [
        [
            *(c.name, c.state, c.committed, c.tasks),
            "" if c.forming else 100 * c.committed // max(c.tasks, 1),
            *(c.ready, c.running, (c.held + c.unreadable) * (c.state != "cancelled")),
            *(f"{c.tasks_per_s:,.1f}", size(c.buffer_bytes)),
            *("" if c.why.limit == "none" else c.why.limit, _finish(c)),
        ]
        for c in campaigns
    ]
    return table([*header, ">TASKS/S", ">BUFFER", "LIMIT", "FINISH"], rows)


def _finish(campaign: CampaignStatus) -> str:
    at = campaign.finished_at or campaign.forecast_at
    if at is None:
        return "unknown" * bool(campaign.no_forecast)
    late = campaign.deadline is not None and at > campaign.deadline
    return moment(at) + " (past the deadline)" * late


def _buffer(now: Status) -> str:
    buffer = now.buffer
    usable = f" ({size(buffer.usable_bytes)} usable)" * (
        buffer.usable_bytes < buffer.cap_bytes * 0.99
    )
    return (
        f"Buffer        {size(buffer.staged_bytes)} of {size(buffer.cap_bytes)}{usable} in "
        f"{count(buffer.files, 'file')}, {size(buffer.shared_bytes)} shared, "
        f"{size(buffer.arriving_bytes)} on the way; oldest claim "
        f"{'at least ' * buffer.oldest_claim_inherited}"
        f"{duration(buffer.oldest_claim_s)}, release lag {duration(buffer.release_lag_s)}"
    )


def _tape(now: Status) -> str:
    tape = now.tape
    facts = [] if tape.connected else ["THE TAPE SERVICE IS NOT CONNECTED"]
    rate = f"{size(tape.bytes_per_s)}/s"
    if most := len(tape.drives) * tape.drive_bytes_per_s:
        rate += f" ({tape.bytes_per_s / most:.0%} of all drives streaming)"
    facts.append(f"{rate}, {size(tape.bytes_to_read)} to read")
    if tape.mounts and not now.tranches:
        facts.append(
            f"{size(tape.read_bytes / tape.mounts)} a mount over {count(tape.mounts, 'mount')}"
        )
    if len(tape.services) > 1 >= len(tape.libraries):
        facts += map(_service, tape.services)
    if tape.drive_limit is not None:
        facts.append(f"limited to {count(tape.drive_limit, 'drive')}")
    facts += [
        f"{name} is held ({why})".removesuffix(" ()") for name, why in tape.held_cartridges.items()
    ]
    return (
        f"Archive       {count(now.files, 'file')}, {size(now.archive_bytes)}, on "
        f"{cartridges_text(now.cartridges, now.tranches)}\nTape          {'; '.join(facts)}"
    )


def _pools(now: Status) -> list[str]:
    return [
        f"Pool          {pool.name}: {pool.busy:,} of {count(pool.slots, 'slot')} busy, "
        f"{pool.starved:,} starved, {pool.idle:,} idle; {count(pool.workers, 'worker')}"
        + f"; wants {count(pool.wanted_slots, 'slot')}" * (pool.wanted_slots > pool.slots)
        + f"; failing every task: {', '.join(pool.quarantined)}" * bool(pool.quarantined)
        + f"; drained: {', '.join(pool.drained)}" * bool(pool.drained)
        for pool in now.pools
    ]


def _health(now: Status) -> list[str]:
    troubled = [
        f"; {n.name} is {n.state.replace('_', ' ')}" for n in now.storage if n.state != "up"
    ]
    in_service = [node for node in now.storage if node.state != "drained"]
    names = ", ".join(node.name for node in now.storage if node.checking)
    checking = f"; still counting missing copies on {names}" if names else ""
    members = [f"{c.name} {c.role} ({c.detail})".removesuffix(" ()") for c in now.coordinators]
    return [
        f"Storage       {len(now.storage) - len(troubled)} of {len(now.storage)} nodes up, outputs "
        f"{size(sum(node.output_bytes for node in in_service))} of "
        f"{size(sum(node.output_limit_bytes for node in in_service))}{''.join(troubled)}{checking}",
        f"Coordinators  {', '.join(members)}",
    ]


def _service(service: TapeServiceStatus) -> str:
    return f"{service.name} {service.state.replace('_', ' ')}"


def _libraries(tape: TapeStatus) -> str:
    rows = [
        [
            *(it.name, "DOWN" if it.problem else "up", f"{it.drives_up} of {it.drives}"),
            *(size(it.read_bytes), size(it.bytes_to_read)),
            ", ".join(_service(each) for each in tape.services if each.library == it.name),
        ]
        for it in tape.libraries
    ]
    heads = ["LIBRARY", "STATE", ">DRIVES", ">READ", ">TO READ", "SERVICES"]
    return table(heads, rows) if len(rows) > 1 else ""


def _drives(tape: TapeStatus, at: float) -> str:
    if all(drive.state == "idle" for drive in tape.drives):
        return ""
    rows = [
        [
            *(
                qualified(d.library, str(d.drive)),
                d.state,
                d.cartridge,
                duration(max(0, at - d.since)),
            ),
            *(d.files, size(d.bytes), f"{size(d.bytes_per_s)}/s"),
        ]
        for d in tape.drives
    ]
    return table([">DRIVE", "STATE", "CARTRIDGE", ">FOR", ">FILES", ">READ", ">RATE"], rows)


def _queue(tape: TapeStatus, at: float, most: int | None) -> str:
    rows = [
        [visit.cartridge, visit.files, size(visit.bytes), duration(max(0, at - visit.since))]
        for visit in tape.queue
        if not visit.mounted
    ]
    return table(["WAITS FOR A DRIVE", ">FILES", ">SIZE", ">FOR"], rows[:most]) if rows else ""


def _nodes(now: Status) -> str:
    header = ["NODE", "STATE", ">BUFFER", ">SHARE", ">OUTPUTS", ">LIMIT", "RACK", "ADDRESS"]
    rows = [
        [
            *(n.name, n.state),
            *map(size, (n.buffer_bytes, n.share_bytes, n.output_bytes, n.output_limit_bytes)),
            n.rack,
            n.url,
        ]
        for n in sorted(now.storage, key=lambda node: (len(node.name), node.name))
    ]
    return table(header, rows)


def campaign(now: CampaignStatus, detail: CampaignDetail) -> str:
    counts = ("open", "ready", "running", "held", "unreadable", "deferred", "abandoned")
    others = (
        "superseded",
        "skipped",
        "failures",
        "delivered",
        "undelivered",
        "outputs_degraded",
        "outputs_unspread",
        "outputs_out_of_reach",
        "outputs_lost",
    )
    facts = [
        f"{getattr(now, n):,} {n.replace('_', ' ')}" for n in counts + others if getattr(now, n)
    ]
    command = shell.shown(detail.commands[-1]).replace("\n", "\n          ")
    lines = [
        _campaigns([now]),
        "",
        f"Tasks     {', '.join([f'{now.committed:,} committed', *facts])}",
        f"Inputs    {size(now.committed_input_bytes)} of {size(now.input_bytes)} processed",
        f"Outputs   {size(now.output_bytes)}",
        *(
            f"Ends      likely {moment(a)} to {moment(b)}"
            for a, b in filter(None, [now.forecast_range])
        ),
        f"Command   {command} (revision {now.revision})",
        *(
            f"Passed    by an earlier release, in revision {number}: {excuses.listed(counts)}"
            for number, counts in detail.usual_failures.items()
            if counts
        ),
        *(f"Sent      revision {number}: {_sent(sent)}" for number, sent in detail.sent.items()),
        *[f"Redos     {', '.join(now.redos)}, with {count(now.redone, 'task')}"] * bool(now.redos),
        *[f"Reads     the outputs of {now.reads}"] * bool(now.reads),
        *[f"Redoes    {now.redoes}, whose figures include these"] * bool(now.redoes),
        f"Priority  {now.priority}",
        *[f"Owner     {now.owner}"] * bool(now.owner),
        *[f"Group     {now.group}"] * bool(now.group),
        *[f"Delivery  {detail.destination}"] * bool(detail.destination),
        "",
        why(now),
        "",
        _history(detail.history),
    ]
    return "\n".join(lines).rstrip()


def why(now: CampaignStatus) -> str:
    undoing = [f"Once {it.who} agrees: {it.undo}" for it in now.why.stops if it.reason and it.undo]
    text = "\n  ".join([f"{now.name}: {now.why.message}", *now.why.commands, *undoing])
    return text if now.no_forecast in ("", now.why.message) else f"{text}\n{_no_forecast(now)}"


def _no_forecast(now: CampaignStatus) -> str:
    return f"{now.name} has no forecast: {now.no_forecast}"


def ending(now: CampaignStatus) -> str:
    text = f"{now.name} is {now.state}: {now.committed:,} of {count(now.tasks, 'task')} committed"
    states = ("held", "unreadable", "deferred", "abandoned", "superseded")
    for state in (*states, "undelivered", "outputs_out_of_reach", "outputs_lost", "outdated"):
        if tasks := getattr(now, state):
            text += f", {tasks:,} {state.replace('_', ' ')}"
    if now.redone and now.reads:
        text += f"; {now.redone:,} were run again after a redo"
    elif now.redone:
        text += f"; {now.redone:,} went to its {'redo' if len(now.redos) == 1 else 'redos'} "
        text += ", ".join(now.redos)
    if now.skipped:
        text += f"; {count(now.skipped, 'unknown input')} skipped"
    if not now.ended or now.why.commands or now.left_out:
        text += f"\n  {now.why.message}"
    return "\n  ".join([text, *now.why.commands])


def _history(moments: Sequence[Moment]) -> str:
    lines = [
        f"{moment(event.at)}  {event.what}"
        + spelled_out(f" ({': '.join(filter(None, (event.who, event.reason)))})") * bool(event.who)
        for event in moments
    ]
    return "\n".join(line.replace("\n", "\n    | ") for line in lines)


def _sent(sent: Mapping[str, Sent]) -> str:
    return ", ".join(f"{name} ({its.sha256[:8]})" for name, its in sent.items())


def story(told: Story) -> str:
    now = "".join(f"\n  {line}" for line in told.now)
    return f"{told.subject}{now}\n\n{_history(told.history)}".rstrip()


def held_tasks(now: CampaignStatus, rows: Sequence[Mapping[str, Any]]) -> str:
    """List some of a campaign's held tasks, from their rows of its manifest."""
    cells = [[row["task"], _first_of(row["inputs"])] for row in rows]
    lines = [table(["HELD TASK", "READS"], cells)] * bool(cells)
    if len(rows) < now.held:
        lines.append(
            f"`carousel outputs {now.name} --manifest FILE.csv` names all {now.held:,} held tasks."
        )
    return "\n".join(
        [
            *lines,
            f"`carousel logs {now.name} TASK` shows a task's log.",
            f"If the command is wrong, change it with `carousel amend {now.name}`, and then give "
            f"`carousel retry {now.name}`.",
        ]
    )


def _first_of(inputs: Sequence[str]) -> str:
    return "".join(inputs[:1]) + f" and {len(inputs) - 1:,} more" * (len(inputs) > 1)


def failures(name: str, groups: Sequence[FailureGroup]) -> str:
    if not groups:
        return f"{name} has had no failure."
    parts = [failure(group) for group in groups if group.by == "cause"]
    if rows := [[g.count, g.task, g.key] for g in groups if g.by == "input"]:
        parts.append(
            table([">TASKS", "SUCH AS", "HELD FOR AN INPUT"], rows)
            + "\nIf the inventory is wrong, use `carousel inventory correct` or `retire`. "
            f"Once the tape is mended: `carousel retry {name}`."
        )
    if rows := [[g.key, g.count, *_rate(g), g.cause] for g in groups if g.by == "host"]:
        parts.append(table(["HOST", ">FAILURES", ">COMMITTED", ">RATE", "LATEST CAUSE"], rows))
    if rows := [[g.key, g.count, g.cause] for g in groups if g.by == "cartridge"]:
        parts.append(table(["CARTRIDGE", ">FAILURES", "LATEST CAUSE"], rows))
    return "\n\n".join([f"Failures of {name}", *parts])


def _rate(host: FailureGroup) -> tuple[str, str]:
    if host.failure_rate is None:
        return "", ""
    return f"{host.committed:,}", f"{host.failure_rate:.1%}"


def failure(group: FailureGroup) -> str:
    tail = "\n".join(group.log_tail.splitlines()[-LOG_TAIL_LINES:])
    where = f" ({group.input})" * bool(group.input) + f" on {group.host}" * bool(group.host)
    tasks = (group.held, "held task") if group.held else (group.unfinished, "unfinished task")
    latest = f"latest of {count(*tasks)}" if tasks[0] else "latest"
    since = "; it has committed since" * group.task_committed
    return (
        f"{group.count:,} x {group.key}; {latest}: task {group.task}{where} "
        f"at {moment(group.at)}{since}\n" + textwrap.indent(tail, "  | ", lambda line: True)
    ).rstrip()


def counters(found: Counters) -> str:
    rows = [
        [name, f"{total:,}", f"{found.counted[name]:,} of {found.outputs:,}"]
        for name, total in found.sums.items()
    ]
    return table(["COUNTER", ">SUM", ">OUTPUTS"], rows) if rows else ""


def sample(trial: CampaignStatus, rows: dict[str, list[float]]) -> str:
    """Describe a sample, from these columns of its manifest."""
    seconds, sizes, peaks = rows["seconds"], rows["size"], rows["peak_memory_bytes"]
    text = f"{trial.name}: {trial.committed:,} of {count(trial.tasks, 'task')} worked."
    if not seconds:
        return text
    mean_s, ratio = sum(seconds) / len(seconds), sum(sizes) / max(trial.committed_input_bytes, 1)
    used, cpu_s = "", sum(rows["cpu_seconds"]) / len(seconds)
    if peaks:
        used = (
            f"CPU       {duration(cpu_s)} a task, or {cpu_s / max(mean_s, 1e-9):.2f} cores\n"
            f"Memory    {size(sum(peaks) / len(peaks))} a task, at most {size(max(peaks))}\n"
        )
    return (
        f"{text}\nRun time  {duration(mean_s)} a task, at most {duration(max(seconds))}\n"
        f"Output    {size(sum(sizes) / len(sizes))} a task, at most {size(max(sizes))}; "
        f"{ratio:.1%} of the input\n"
        f'{used}For `carousel plan`, add to the campaign: estimate = "{max(mean_s, 0.001):.3f} s"'
    )


def books(name: str, held: "Books", unreplaced: bool = False) -> str:
    rest = ("superseded", "abandoned", "unreadable", "held", "deferred", "cancelled", "open")
    terms = [f"{held.committed:,} committed"]
    terms += [f"{getattr(held, n):,} {n}" for n in (*rest, "skipped") if getattr(held, n)]
    return (
        f"{name}: {held.declared:,} declared = {' + '.join(terms)}"
        f"; {size(held.output_bytes)} of outputs."
        + f"\nEach task counts once, as it stands now: {held.redone:,} were redone."
        * bool(held.redone)
        + "\n--fetch DIR --unreplaced copies any superseded outputs that have no successor."
        * unreplaced
        + f"\n{held.deleted:,} of the outputs have been deleted from the nodes."
        * bool(held.deleted)
        + f"\nNot delivered yet: {count(held.undelivered, 'output')}." * bool(held.undelivered)
        + f"\nOut of reach, and not known to be lost: {count(held.out_of_reach, 'output')}."
        * bool(held.out_of_reach)
        + f"\nLOST: no copy is left of {count(held.lost, 'committed output')}." * bool(held.lost)
    )


def flawed(row: CampaignStatus) -> list[str]:
    return [
        f"{flaw}, so not delivered, fetched or linked: {count(outputs, 'output')}. "
        f"`carousel why {row.name}` has the remedy, and --fetch DIR --unreplaced copies them."
        for flaw, outputs in (("OUTDATED", row.outdated), ("DOUBTFUL", row.doubtful))
        if outputs
    ]


def linked(result: "Linked", folder: Path) -> str:
    text = f"{folder} has links to {count(result.files, 'file')}."
    if result.removed:
        text += f" Removed {count(result.removed, 'link')} to files that no longer stand."
    if result.undelivered:
        text += f" It lacks {count(result.undelivered, 'output')} still to deliver."
    if result.remote:
        text += f" It lacks {count(result.remote, 'file')} whose routes lead to no folder."
    if result.failed:
        text += "\n  ".join([f"\nFAILED: {result.failed:,} could not be linked.", *result.problems])
    return text


def fetched(result: "Fetched", folder: Path) -> str:
    verified = "verified" if result.failed or result.superseded else "all verified"
    text = f"{folder} has {count(result.files, 'file')}, {size(result.bytes)}, {verified}"
    text += f" ({result.already_there:,} were there already)." if result.already_there else "."
    if result.removed:
        text += f" Removed {count(result.removed, 'file')} of superseded outputs."
    if result.superseded:
        stale = f"{count(result.superseded, 'file')} of superseded outputs"
        head = f"\nSUPERSEDED: it also has {stale}"
        if result.unreplaced < result.superseded:
            head += ", which --overwrite removes."
        if result.unreplaced:
            head = head.removesuffix(".") + f". With no successor here, {result.unreplaced:,} stay."
        text += "\n  ".join([head, *result.superseded_paths])
    if result.failed:
        dropped = f"{result.dropped:,} delivered to the destination, and dropped from the nodes"
        deleted = f"{result.deleted:,} deleted from the nodes for good, with no delivery on record"
        causes = [dropped] * bool(result.dropped) + [deleted] * bool(result.deleted)
        causes += result.problems
        text += "\n  ".join([f"\nNOT FETCHED: {count(result.failed, 'output')}.", *causes])
    return text


def audit(found: Audit) -> str:
    verdict = (
        f"{count(len(found.problems), 'problem')}." if found.problems else "The catalog agrees."
    )
    lines = [*(f"PROBLEM: {p}" for p in found.problems), *(f"Note: {n}" for n in found.notes)]
    lines.append(
        f"The disks hold {count(found.staged_files, 'staged file')} ({size(found.buffer_bytes)}) "
        f"and {count(found.outputs, 'output')}. {verdict}"
    )
    return "\n".join(lines)
