"""The requests that change the catalog.

One whose caller leaves is dropped while its tables are being worked out, which touches only scratch
files. After that it runs to its end.
"""

import asyncio
import difflib
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import TypeVar

import numpy as np

from carousel.coordinator import preparation, tables
from carousel.coordinator.callers import Caller
from carousel.coordinator.desk import Desk
from carousel.core import forecast
from carousel.core.records import TaskState
from carousel.errors import BadInput, Conflict
from carousel.protocol import destination, template
from carousel.protocol.api import Submission, Submitted
from carousel.protocol.commands import ChangeTasks, Command, DrainWorker, Outcome, Redo
from carousel.protocol.forecast import Forecast

B = TypeVar("B")


async def _resolve(desk: Desk, submission: Submission, tasks: Path, left: Path) -> Submitted:
    """Write the submission's tasks, unless it is not accepted, and any that are left out."""
    template.check(submission.spec.command, submission.spec.required_outputs)
    if submission.spec.destination:
        destination.check(submission.spec.destination)
    upload, unknown = desk.uploads.path(submission.upload), desk.uploads.fresh()
    rows = tables.upload_rows(upload) + len(desk.catalog.files)
    work = desk.inventory_paths(), upload, submission, tasks, unknown, left
    count, news = await desk.offload.run_large(rows, preparation.resolve_tasks, *work)
    return Submitted(
        accepted=tasks.exists(),
        outcome=Outcome(changed=False, message=news),
        unknown=count,
        unknown_upload=unknown.name if count else None,
    )


async def submit(desk: Desk, submission: Submission, caller: Caller) -> Submitted:
    with desk.scratch() as tasks, desk.scratch() as left:
        answer = await caller.awaits(_resolve(desk, submission, tasks, left))
        if not answer.accepted:
            return answer
        blob, batch = await _publish_tasks(desk, tasks)
        skipped = tables.upload_rows(left) if left.exists() else 0
        skipped_blob = await desk.blobs.publish(left) if skipped else None
    news = answer.outcome.message
    answer.outcome = await desk.leader.ask(
        desk.engine.submit, submission.spec, blob, batch, skipped, skipped_blob
    )
    if news:
        answer.outcome.message += f". Skipped: {news}"
    return answer


async def plan(desk: Desk, submission: Submission) -> Forecast:
    """What `submit` would lead to."""
    with desk.scratch() as path, desk.scratch() as left:
        answer = await _resolve(desk, submission, path, left)
        if not answer.accepted:
            raise BadInput(answer.outcome.message)
        picture = forecast.of_cluster(desk.leader.engine_now())
        file_name = partial(preparation.file_name, desk.inventory_paths(moves=False))
        picture = replace(picture, file_name=file_name)
        tasks = await asyncio.to_thread(tables.MappedTasks, path)
        rows = len(desk.catalog.files) + len(tasks.inputs)
        return await desk.offload.run_large(
            rows, forecast.forecast, picture, submission.spec, tasks
        )


async def command(desk: Desk, command: Command, caller: Caller) -> Outcome:
    if argv := getattr(command, "command", None):
        template.check(argv, [])
    if isinstance(command, Redo):
        return await _redo(desk, command, caller)
    tasks = None
    if isinstance(command, ChangeTasks) and command.tasks is not None:
        campaign = desk.catalog.campaign(command.campaign)
        tasks = await caller.awaits(desk.task_ids(campaign, command.tasks))
    outcome = await desk.leader.ask(desk.engine.command, command, tasks)
    if isinstance(command, DrainWorker) and command.drained:
        outcome.message += _unless_known(command.host, desk.engine.scheduler.hosts())
    return outcome


def _unless_known(host: str, hosts: list[str]) -> str:
    """A host may be drained before its pilots come, so a misspelt one cannot be refused."""
    if host in hosts:
        return ""
    hint = "".join(f"; did you mean {name}?" for name in difflib.get_close_matches(host, hosts, 1))
    return f". No worker there is connected now{hint}"


async def _redo(desk: Desk, redo: Redo, caller: Caller) -> Outcome:
    parent = desk.catalog.campaign(redo.campaign)
    if redo.tasks is not None and redo.revision is None:
        tasks = await caller.awaits(desk.task_ids(parent, redo.tasks))
    elif redo.tasks is None and redo.revision is not None:
        await desk.leader.confirm()
        pages = desk.ledger.pages([parent])
        tasks = await caller.awaits(
            desk.offload.run(
                pages.rows, preparation.tasks_of_revision, pages, parent.id, redo.revision
            )
        )
        if redo.name in desk.catalog.campaign_ids:
            return await _redone_before(desk, redo, parent.id)
        tasks = tasks[parent.state[tasks] == TaskState.COMMITTED]
    else:
        raise BadInput("name either a revision or some tasks to redo")
    if not len(tasks):
        raise Conflict(f"{parent.name} has no such outputs to redo")
    tasks = np.unique(tasks)
    with desk.scratch() as path:
        source = desk.blobs.path(parent.facts.declared.blob)
        await caller.awaits(
            desk.offload.run(len(tasks), preparation.copy_tasks, source, tasks, path)
        )
        blob, batch = await _publish_tasks(desk, path)
    return await desk.leader.ask(desk.engine.redo, redo, tasks, blob, batch)


async def _redone_before(desk: Desk, redo: Redo, parent: int) -> Outcome:
    """That revision's outputs are superseded by now, so only the link can be compared."""
    known = desk.catalog.campaign(redo.name)
    if known.facts.declared.parent != parent or redo.command not in (None, known.spec.command):
        raise Conflict(f"a campaign named {redo.name!r} exists with other content: use a new name")
    await desk.leader.confirm()
    message = f"{redo.name} redoes {known.tasks.count:,} tasks of {redo.campaign} already"
    return Outcome(changed=False, message=message, tasks=known.tasks.count)


async def _publish(desk: Desk, path: Path, load: Callable[[Path], B]) -> tuple[str, B]:
    blob = await desk.blobs.publish(path)
    return blob, await asyncio.to_thread(load, desk.blobs.path(blob))


async def _publish_tasks(desk: Desk, path: Path) -> tuple[str, tables.MappedTasks]:
    blob, tasks = await _publish(desk, path, tables.MappedTasks)
    await asyncio.to_thread(desk.catalog.files.tally, tasks)
    return blob, tasks
