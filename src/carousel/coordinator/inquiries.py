"""The requests that look something up."""

import asyncio
import heapq
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from typing import Any, get_args

import numpy as np
import polars as pl
from numpy.typing import NDArray

from carousel.common.units import count, duration, size
from carousel.consensus import checked
from carousel.coordinator import manifest, mixing, steps
from carousel.coordinator.context import LeaderContext
from carousel.coordinator.ledger import Pages
from carousel.core.catalog.account import redo_forgotten
from carousel.core.catalog.campaign import LAST_CLAIMING, NO_NODE, Campaign, Step
from carousel.core.catalog.failure_groups import OTHERS, held_by_input
from carousel.core.catalog.records import Phase, TaskFlag, TaskState
from carousel.core.catalog.state import Catalog
from carousel.core.catalog.steps import NONE
from carousel.core.catalog.succession import unreplaced
from carousel.core.catalog.task_datasets import TaskDatasets
from carousel.core.catalog.ties import head_of
from carousel.core.outputs import deletion
from carousel.core.outputs.delivery.owed import once_delivered
from carousel.errors import BadInput, Conflict, NotFound
from carousel.protocol.api import (
    CampaignDetail,
    FailureGroup,
    FailureKind,
    ManifestPart,
    Moment,
    Story,
)
from carousel.protocol.members import FIELD as MEMBERS

MAX_STORY_LINES = 20  # inputs of a task, or readers of a file in one campaign
MAX_HELD_NAMED = 10  # of one cause
UNFINISHED = (TaskState.OPEN, TaskState.HELD, TaskState.DEFERRED)
FIRST_HELLOS_S, HELLO_POLL_S = 3, 0.02
FAILURE_KINDS: tuple[FailureKind, ...] = get_args(FailureKind)


def detail(leading: LeaderContext, campaign: Campaign) -> CampaignDetail:
    facts, parent = campaign.facts, campaign.facts.declared.parent
    return CampaignDetail(
        id=campaign.id,
        spec=campaign.spec,
        destination=campaign.destination,
        commands=facts.commands.copy(),
        sent=facts.sent.copy(),
        revisions=campaign.revisions.copy(),
        redoes=None if parent is None else leading.catalog.campaigns[parent].name,
        destination_urls=[*{it.url: None for c in campaign.family for it in c.destinations}],
        manifests=campaign.root.manifest_folder,
        usual_failures={number: it.counts for number, it in facts.usual.items() if it.in_force},
        active=facts.spans.copy(),
        active_sequences=list(leading.leader.replica.span_sequences.get(campaign.id, ())),
        history=_signed(leading, [Moment(at=x.at, what=x.what) for x in facts.decisions]),
    )


def _signed(leading: LeaderContext, moments: list[Moment]) -> list[Moment]:
    """Add who asked for each, and why."""
    wanted = {moment.at for moment in moments}
    signed = {x.at: x for x in leading.catalog.site.people.decisions if x.at in wanted}
    for moment in moments:
        if decision := signed.get(moment.at):
            moment.who, moment.reason = decision.who, decision.reason
    return moments


async def failures(leading: LeaderContext, campaign: Campaign) -> list[FailureGroup]:
    """Group a campaign's failures. As in its row of `status`, those of its redos count too."""
    members = list(deletion.scope(campaign))
    merged: dict[tuple[FailureKind, str], FailureGroup] = {}
    found = [
        (_latest_attempt(it, g), g) for it in members for g in _own_failures(leading.catalog, it)
    ]
    for _, group in sorted(found, key=lambda pair: (pair[0], pair[1].at)):
        if earlier := merged.get((group.by, group.key)):
            group.count += earlier.count
        merged[group.by, group.key] = group
    hosts = [g for g in merged.values() if g.by == "host" and g.key not in ("", OTHERS)]
    states = {
        it.id: it.state.copy()
        for it in members
        if it.unfinished and it.facts.failures and it.facts.phase != Phase.CANCELLED
    }
    if hosts or states:
        await leading.leader.confirm()
        pages, ids = leading.ledger.pages(members), [member.id for member in members]
    if states:
        causes = [key for by, key in merged if by == "cause"]
        rows = await leading.offload.run(pages.rows, _unfinished_by_cause, pages, states, causes)
        for row in sorted(rows, key=lambda it: it["is_held"]):  # a held task's failure is shown
            if cause := merged.get(("cause", row["key"])):
                _show_unfinished(leading.catalog, cause, row)
    if hosts:
        commits, failed = await leading.offload.run(pages.rows, _by_host, pages, ids)
        for group in hosts:  # one that was among the others for a while has lost its earlier count
            group.count = max(group.count, failed.get(group.key, 0))
            group.committed = commits.get(group.key, 0)
            group.failure_rate = group.count / (group.count + group.committed)
    return sorted(
        merged.values(), key=lambda g: (FAILURE_KINDS.index(g.by), -g.held, -g.unfinished, -g.count)
    )


def _unfinished_by_cause(
    pages: Pages, states: dict[int, NDArray[np.uint8]], causes: list[str]
) -> list[dict[str, Any]]:
    """Group unfinished tasks by their last failure's cause, and by whether they are held. Return
    the latest failure of each group.
    """
    task, order = ("campaign", "task_id"), ("sequence", "attempt")
    theirs = pages.failures().filter(pl.col("campaign").is_in(list(states)))
    last = theirs.select(*task, *order, "cause").sort(order).unique(task, keep="last")
    failed = last.sort(task).collect(engine="streaming")
    campaigns, tasks = (failed[column].to_numpy() for column in task)
    state = np.full(len(failed), TaskState.COMMITTED, np.uint8)
    for campaign, its in states.items():
        is_its = (campaigns == campaign) & (tasks < len(its))
        state[is_its] = its[tasks[is_its]]
    failed = failed.with_columns(is_held=state == TaskState.HELD).filter(np.isin(state, UNFINISHED))
    key = pl.when(pl.col("cause").is_in(causes)).then("cause").otherwise(pl.lit(OTHERS))
    latest = failed.group_by("is_held", key=key).agg(
        pl.col(*task, *order).sort_by(*order, *task).last(),
        tasks=pl.len(),
        named=pl.struct(task).head(MAX_HELD_NAMED),
    )  # apart, so that only these rows' logs are kept in memory
    return theirs.join(latest.lazy(), on=[*task, *order]).collect(engine="streaming").to_dicts()


def _show_unfinished(catalog: Catalog, group: FailureGroup, row: dict[str, Any]) -> None:
    def name(task: dict[str, Any]) -> str:
        campaign: Campaign = catalog.campaigns[task["campaign"]]
        return campaign.tasks.names[int(task["task_id"])]

    if row["is_held"]:
        group.held, group.held_tasks = row["tasks"], list(map(name, row["named"]))
    else:
        group.unfinished, group.unfinished_tasks = row["tasks"], list(map(name, row["named"]))
    group.at, group.task, group.task_committed = row["at"], name(row), False
    group.host, group.cause, group.log_tail = row["worker"], row["cause"], row["log_tail"]
    group.input = _first_input(catalog, catalog.campaigns[row["campaign"]], int(row["task_id"]))


def _first_input(catalog: Catalog, campaign: Campaign, task: int) -> str:
    return "".join(catalog.files.names[file] for file in campaign.inputs(task)[:1])


def _latest_attempt(campaign: Campaign, group: FailureGroup) -> int:
    """Attempts are numbered in order, while leaders' clocks may differ. With none, return 0."""
    stored = campaign.facts.failure_groups.get(group.by, {}).get(group.key)
    return stored.latest.attempt if stored else 0


def _own_failures(catalog: Catalog, campaign: Campaign) -> list[FailureGroup]:
    held = held_by_input(campaign)
    groups = [
        FailureGroup(
            by=kind,
            key=key,
            count=held[key] if kind == "input" else group.count,
            at=group.at,
            task=campaign.tasks.names[group.latest.task],
            input=_first_input(catalog, campaign, group.latest.task),
            host=group.latest.host,
            cause=group.latest.cause,
            log_tail=group.latest.log_tail,
            task_committed=campaign.state_at[group.latest.task] >= TaskState.COMMITTED,
        )
        for kind in FAILURE_KINDS
        for key, group in campaign.facts.failure_groups.get(kind, {}).items()
    ]
    facts = campaign.facts
    # Earlier releases held some tasks with no failure, and kept the reason only in the history.
    if facts.counts[TaskState.HELD] and "cause" not in facts.failure_groups:
        reasons = [each.what.partition(" held: ")[2] for each in facts.decisions]
        reason = next(filter(None, reversed(reasons)), "held")
        groups.insert(0, _holds(campaign, TaskState.HELD, "cause", reason))
    if facts.counts[TaskState.UNREADABLE] and "input" not in facts.failure_groups:
        groups.insert(0, _holds(campaign, TaskState.UNREADABLE, "input", facts.unreadable))
    return groups


def _holds(campaign: Campaign, state: TaskState, by: FailureKind, why: str) -> FailureGroup:
    """Show all the tasks in this state as one group."""
    task, facts = campaign.tasks.names[int(np.argmax(campaign.state == state))], campaign.facts
    count, at = facts.counts[state], facts.decisions[-1].at
    return FailureGroup(
        by=by, key=why, count=count, at=at, task=task, host="", cause=why, log_tail=""
    )


def _by_host(pages: Pages, campaigns: list[int]) -> list[dict[str, int]]:
    """How many commits, and how many failures."""
    both = pages.commits(), pages.failures()
    theirs = pl.col("campaign").is_in(campaigns)
    counts = (rows.filter(theirs).group_by("worker").len() for rows in both)
    return [dict(each.collect(engine="streaming").iter_rows()) for each in counts]


async def skipped(leading: LeaderContext, campaign: Campaign) -> Path:
    blob = campaign.facts.declared.skipped_blob
    if blob is None:
        raise NotFound(f"{campaign.name} skipped no input")
    await asyncio.to_thread(checked.check, path := leading.blobs.path(blob))
    return path


async def write_manifest(
    leading: LeaderContext,
    campaign: Campaign,
    part: ManifestPart,
    with_inputs: bool,
    path: Path,
    with_datasets: bool = False,
) -> None:
    await _hear_from_nodes(leading)
    await leading.reviewed(campaign)
    if alarm := redo_forgotten(campaign):
        raise Conflict(alarm.text)
    wanted = None
    if part == "remainder" and MEMBERS in head_of(campaign).root.tasks.columns:
        raise Conflict(
            f"the tasks of {campaign.name} read members of bundles, which a task table cannot "
            "name. Use `retry` or `redo`, or take the members' names from the manifest"
        )
    if part == "remainder" and campaign.step:
        wanted, campaign = await steps.remainder(leading.catalog, campaign), head_of(campaign)
    books = manifest.Books.of(leading.catalog, campaign, leading.engine.outputs.doubted())
    books = replace(books, wanted=wanted)
    if part == "unreplaced":
        books, part = books.of_only(unreplaced(leading.catalog, campaign.root)), "superseded"
    source = head_of(campaign) if campaign.step else campaign
    members, tasks = deletion.scope(campaign).copy(), source.longest
    await leading.leader.confirm()
    pages = leading.ledger.pages(members)
    if with_datasets:
        books = await asyncio.to_thread(_with_datasets, leading.catalog, campaign, books, part)
    names = leading.catalog.files.names if with_inputs else None
    rows = pages.rows + campaign.tasks.count + len(source.tasks.inputs) * with_inputs
    await leading.offload.run(rows, manifest.write, books, part, pages, tasks, names, path)


def _with_datasets(
    catalog: Catalog, campaign: Campaign, books: manifest.Books, part: ManifestPart
) -> manifest.Books:
    """Add each row's dataset. An open campaign's tasks that wait to be let in are left out."""
    if part != "all":
        raise BadInput("`datasets` goes only with the whole manifest")
    root, inventory = campaign.root, catalog.files.datasets
    mixing.require_one_dataset(mixing.chain_to(catalog, root.name, {}), inventory)
    is_in = np.arange(len(books.state)) < campaign.tasks.count
    keys, datasets = (
        root.versions.keys(campaign, np.flatnonzero(is_in)),
        TaskDatasets.of(root, inventory),
    )
    return replace(books, wanted=is_in, datasets=(datasets.names, datasets.numbers(root, keys)))


async def _hear_from_nodes(leading: LeaderContext) -> None:
    """A manifest is kept, so it should not call all degraded because the leader is a moment old."""
    core = leading.engine
    while (
        core.outputs.doubted() and leading.leader.now() < core.context.started_at + FIRST_HELLOS_S
    ):
        await asyncio.sleep(HELLO_POLL_S)


async def task_story(leading: LeaderContext, campaign: Campaign, name: str) -> Story:
    task = int((await leading.task_ids(campaign, [name]))[0])
    scheduler, inputs = leading.leader.engine_now().scheduler, campaign.inputs(task)
    now = [_task_now(leading, campaign, task)]
    now += [
        f"reads {leading.catalog.files.names[file]}: {scheduler.file_story(file)}"
        for file in inputs[:MAX_STORY_LINES]
    ]
    if len(inputs) > MAX_STORY_LINES:
        now.append(f"and {count(len(inputs) - MAX_STORY_LINES, 'more input')}")
    labels = {(campaign.id, task): ""}
    if step := campaign.step:
        now += _what_it_reads(leading, step, task)
        earlier = task
        while (earlier := int(step.previous.values[earlier])) != NONE:
            labels[campaign.id, earlier] = "before a redo: "
    for redo in campaign.family[campaign.family.index(campaign) + 1 :]:
        with suppress(NotFound):
            its = int((await leading.task_ids(redo, [name]))[0])
            now.append(f"redone by {redo.name}: {_task_now(leading, redo, its)}")
            labels[redo.id, its] = f"in {redo.name}: "
    history = await _history(leading, labels)
    return Story(subject=f"task {name} of {campaign.name}", now=now, history=history)


def _what_it_reads(leading: LeaderContext, step: Step, task: int) -> list[str]:
    parent, sources = step.parent, step.sources_of(step.key.values[task : task + 1])[0]
    lines = [
        f"reads task {member.tasks.names[row]} of {parent.name}: {_task_now(leading, member, row)}"
        for member, _, rows in parent.versions.locate(sources[:MAX_STORY_LINES])
        for row in rows.tolist()
    ]
    more = len(sources) - MAX_STORY_LINES
    return lines + [f"and {count(more, 'more output')}"] * (more > 0)


async def file_story(leading: LeaderContext, name: str) -> Story:
    file, files = await leading.file_id(name), leading.catalog.files
    now = [
        f"{size(int(files.size[file]))} on cartridge "
        f"{files.cartridge_names[files.cartridge[file]]} at {files.position[file]:,}",
        leading.leader.engine_now().scheduler.file_story(file),
    ]
    if files.corrected[file]:
        now.append(
            f"it was {'retired from' if file in files.retired else 'corrected in'} the inventory"
        )
    readers, all_committed = {}, True
    found = await asyncio.to_thread(_all_readers, leading.catalog, file)
    for campaign, tasks in found:
        if campaign.state_at[tasks[0]] < TaskState.COMMITTED:
            all_committed = False
        for task in tasks[:MAX_STORY_LINES]:
            label = f"task {campaign.tasks.names[task]} of {campaign.name}"
            claims = campaign.active and campaign.state_at[task] <= LAST_CLAIMING
            verb = "claimed" if claims else "no claim"
            now.append(f"{verb} by {label}: {_task_now(leading, campaign, task)}")
            readers[campaign.id, task] = f"{label} "
        if len(tasks) > MAX_STORY_LINES:
            now.append(f"and {len(tasks) - MAX_STORY_LINES:,} more in {campaign.name}")
    if readers and not files.claims[file]:
        cause = "the last commit of its readers" if all_committed else "its last claim"
        now.insert(2, f"{'its' if all_committed else 'any'} copy was released with {cause}")
    return Story(subject=f"file {name}", now=now, history=await _history(leading, readers))


def _all_readers(catalog: Catalog, file: int) -> list[tuple[Campaign, list[int]]]:
    """In each campaign, the tasks that still claim the file come first."""
    found = ((it, tasks) for it, tasks, _ in catalog.reading(np.array([file], np.int32)))
    return [(it, tasks[np.argsort(it.state[tasks], kind="stable")].tolist()) for it, tasks in found]


def _task_now(leading: LeaderContext, campaign: Campaign, task: int) -> str:
    state = TaskState(campaign.state_at[task])
    if campaign.flags[task] & TaskFlag.DISSOLVED and not campaign.reads_tape:
        return "dissolved after a redo: other tasks read those outputs now"
    if state < TaskState.COMMITTED:
        scheduler = leading.leader.engine_now().scheduler
        return f"{state.name.lower()}; {scheduler.task_story(campaign, task)}"
    nodes, flags = leading.catalog.site.nodes, TaskFlag(int(campaign.flags[task]))
    holders = [nodes[node] for node in campaign.holders[task] if node != NO_NODE]
    doubted = leading.engine.outputs.doubted()
    names = " and ".join(
        node.name + " (unconfirmed)" * (node.id in doubted)
        for node in holders
        if node.standing == "good"
    )
    facts = [state.name.lower()] + ["delivered"] * (TaskFlag.DELIVERED in flags)
    cause = "as an intermediate" if campaign.root.spec.intermediate else "by its owner"
    facts += [f"its output was deleted {cause}"] * (TaskFlag.DELETED in flags)
    if TaskFlag.DROPPED in flags:
        pass
    elif names:
        facts.append(f"its output is on {names}")
    elif not campaign.is_gone(np.array([task]))[0]:
        facts.append("its output is out of reach, and is not known to be lost")
    elif TaskFlag.DELIVERED in flags:
        facts.append("only the destination has its output")
    elif once_delivered(campaign, np.array([task]))[0]:
        facts.append("its output was delivered once, but no node or present destination has it")
    else:
        facts.append("NO COPY OF ITS OUTPUT IS LEFT")
    return "; ".join(facts)


async def _history(leading: LeaderContext, labels: dict[tuple[int, int], str]) -> list[Moment]:
    """The attempts of these tasks, among the decisions about their campaigns. Leaders' clocks
    may differ, so the attempts keep the log's order, and so do each campaign's decisions.
    """
    campaigns = [leading.catalog.campaigns[c] for c in sorted({c for c, _ in labels})]
    strands = [
        [
            Moment(at=decision.at, what=f"campaign {campaign.name}: {decision.what}")
            for decision in campaign.facts.decisions
            if decision.campaign_wide
        ]
        for campaign in campaigns
    ]
    _signed(leading, [moment for strand in strands for moment in strand])
    await leading.leader.confirm()
    pages = leading.ledger.pages(campaigns)
    if labels:
        strands.append(await leading.offload.run(pages.rows, _attempts, pages, labels))
    return list(heapq.merge(*strands, key=lambda moment: moment.at))


def _attempts(pages: Pages, labels: dict[tuple[int, int], str]) -> list[Moment]:
    campaigns, tasks = zip(*labels, strict=True)
    near = pl.col("campaign").is_in(campaigns) & pl.col("task_id").is_in(tasks)
    moments = []
    for rows in (pages.failures(), pages.commits()):
        for row in rows.filter(near).collect().iter_rows(named=True):
            label = labels.get((row["campaign"], row["task_id"]))
            if label is None:
                continue
            run = f"on {row['worker']} after {duration(row['seconds'])}, revision {row['revision']}"
            if "sha256" in row:
                what = f"committed {run}: {size(row['size'])}, SHA-256 {row['sha256'].hex()}"
            else:
                what = f"failed {run}: {row['cause']}\n{row['log_tail']}".rstrip()
            moments.append((row["sequence"], Moment(at=row["at"], what=label + what)))
    return [moment for _, moment in sorted(moments, key=lambda pair: (pair[0], pair[1].at))]
