"""The log of a task's latest attempt: from its worker, from the ledger, or kept in its output."""

import asyncio
from contextlib import suppress
from typing import Any

import polars as pl

from carousel.common.units import moment
from carousel.coordinator.context import LeaderContext
from carousel.coordinator.ledger import Pages
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import TaskFlag, TaskState
from carousel.errors import NotFound, Unavailable
from carousel.protocol.api import KeptLog, LogAnswer
from carousel.protocol.people import TaskLog
from carousel.protocol.storage import OutputKey
from carousel.protocol.worker import log_name

ANSWER_S = 10


async def latest(lead: LeaderContext, campaign: Campaign, name: str) -> LogAnswer:
    campaign, task = await _latest_version(lead, campaign, name)
    if running := await _ask_worker(lead, campaign, task):
        return LogAnswer(log=running)
    await lead.leader.confirm()  # the ledger has only what is durable
    pages = lead.ledger.pages([campaign])
    commit, failure = await lead.offload.run(pages.rows, _attempts, pages, campaign.id, task)
    if commit:
        return _kept(lead, campaign, commit)
    if failure:
        note = f"{_ran(failure)} failed at {moment(failure['at'])}: {failure['cause']}"
        return LogAnswer(log=TaskLog(source="failed", note=note, text=failure["log_tail"]))
    state = TaskState(campaign.state_at[task]).name.lower()
    note = f"task {name} is {state}: its command is not running, and has never failed"
    return LogAnswer(log=TaskLog(source="none", note=note))


async def _latest_version(
    lead: LeaderContext, campaign: Campaign, name: str
) -> tuple[Campaign, int]:
    found = campaign, int((await lead.task_ids(campaign, [name]))[0])
    for redo in campaign.family[campaign.family.index(campaign) + 1 :]:
        with suppress(NotFound):
            found = redo, int((await lead.task_ids(redo, [name]))[0])
    return found


async def _ask_worker(lead: LeaderContext, campaign: Campaign, task: int) -> TaskLog | None:
    for attempt, host, peer in lead.engine.scheduler.running(campaign, task):
        if peer is None:
            raise Unavailable(f"the task runs on {host}, whose worker is not connected")
        tails: asyncio.Queue[str | None] = asyncio.Queue()
        lead.leader.feed(lead.engine.log_tails.ask, peer, attempt, tails.put_nowait)
        try:
            text = await asyncio.wait_for(tails.get(), ANSWER_S)
        except TimeoutError:
            raise Unavailable(f"the worker on {host} has not answered in {ANSWER_S} s") from None
        finally:
            lead.engine.log_tails.forget(attempt, tails.put_nowait)
        if text is not None:
            return TaskLog(source="running", note=f"attempt {attempt} runs on {host}", text=text)
    return None


def _kept(lead: LeaderContext, campaign: Campaign, commit: dict[str, Any]) -> LogAnswer:
    task, note = commit["task_id"], f"{_ran(commit)} committed at {moment(commit['at'])}"
    name = log_name(commit["attempt"])
    if not commit["files"] or commit["files"][0]["name"] != name:
        note += ", and its log was not kept: that takes keep_logs = true"
    elif campaign.flags[task] & TaskFlag.DROPPED:
        note += f". Its log, {name}, has left the storage nodes with its output"
    else:
        nodes = [lead.catalog.site.nodes[n] for n in campaign.holders[task].tolist() if n >= 0]
        kept = KeptLog(
            key=OutputKey(campaign.id, task, commit["attempt"]),
            nodes={node.name: node.url for node in nodes},
            size=commit["files"][0]["size"],
            sha256=commit["files"][0]["sha256"].hex(),
        )
        return LogAnswer(log=TaskLog(source="kept", note=note), kept=kept)
    return LogAnswer(log=TaskLog(source="none", note=note))


def _ran(row: dict[str, Any]) -> str:
    return f"attempt {row['attempt']}" + f" on {row['worker']}" * bool(row["worker"])


def _attempts(pages: Pages, campaign: int, task: int) -> list[dict[str, Any] | None]:
    """The task's commit and its latest failure."""
    its = (pl.col("campaign") == campaign) & (pl.col("task_id") == task)
    both = pages.commits(), pages.failures()
    found = (rows.filter(its).sort("sequence", "attempt").collect() for rows in both)
    return [rows.row(-1, named=True) if len(rows) else None for rows in found]
