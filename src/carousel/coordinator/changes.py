"""The requests that change the catalog.

One whose caller leaves is dropped while its tables are being worked out, which touches only scratch
files. After that it runs to its end.
"""

import asyncio
import difflib
from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa

from carousel.coordinator import calls, growth, preparation, steps, superseding, tables
from carousel.coordinator.callers import Caller
from carousel.coordinator.context import LeaderContext
from carousel.core.campaigns import settings
from carousel.core.catalog.bulk import TaskBatch
from carousel.core.catalog.records import Patterns
from carousel.core.forecast import proposal, request_proposal, step_proposal
from carousel.core.steps.cascade import head_of
from carousel.errors import BadInput, Conflict, NotFound
from carousel.inputs.resolve import TASKS_SCHEMA
from carousel.protocol import destination, template
from carousel.protocol.api import Submission, Submitted
from carousel.protocol.braces import Scope
from carousel.protocol.commands import (
    SUPPLIER_SUFFIX,
    SUPPLY,
    Amend,
    CampaignSpec,
    ChangeCampaign,
    ChangeTasks,
    Command,
    DeleteOutputs,
    DrainWorker,
    Name,
    Outcome,
    Reading,
    Redo,
    is_external,
)
from carousel.protocol.forecast import Forecast


async def _check_command(command: list[str], required_outputs: list[str], scope: Scope) -> None:
    """The longest takes seconds."""
    await asyncio.to_thread(template.check, command, required_outputs, scope)


async def _check_new_command(leading: LeaderContext, change: Amend | Redo) -> None:
    """Check the command that would run, against the files that would be sent with it."""
    sent = change.settings.sent if isinstance(change, Amend) and change.settings else {}
    if change.command or sent:
        campaign = leading.catalog.campaign(change.campaign)
        if change.command and is_external(change.command) != is_external(campaign.spec.command):
            raise BadInput("a campaign cannot change between `external = true` and a command")
        names = tuple(settings.merged(campaign.spec.sent, sent))
        scope = msgspec.structs.replace(campaign.scope, sent=names)
        await _check_command(change.command or campaign.facts.commands[-1], [], scope)


async def _resolve(
    leading: LeaderContext, submission: Submission, tasks: Path, left: Path
) -> tuple[Submitted, Patterns | None]:
    """Write the submission's tasks, unless it is not accepted, and any that are left out."""
    spec, known = submission.spec, leading.catalog.campaign_ids
    lenient = spec.name in known and leading.catalog.campaign(spec.name).scope.lenient
    if spec.destination:
        destination.check(spec.destination)
    if spec.outputs_of:
        await asyncio.to_thread(preparation.check_payload, spec, (), lenient)
        await _check_reading(leading, spec.name, spec.outputs_of)
        await steps.write_tasks(leading.catalog, spec.outputs_of, tasks)
        return Submitted(accepted=True, outcome=Outcome(changed=False, message="")), None
    upload, unknown = leading.uploads.path(submission.upload), leading.uploads.fresh()
    try:
        work = submission, lenient, [tasks, unknown, left]
        found = await leading.ask_about_upload(preparation.resolve_tasks, upload, *work)
    finally:
        leading.uploads.settle(unknown)
    answer = Submitted(
        accepted=tasks.exists(),
        outcome=Outcome(changed=False, message=found.news),
        unknown=found.unknown,
        unknown_upload=unknown.name if found.unknown else None,
    )
    return answer, found.patterns


async def _check_reading(leading: LeaderContext, name: str, reading: Reading) -> None:
    known = leading.catalog.campaign_ids
    if reading.campaign in known and name not in known:
        head, files = head_of(leading.catalog.campaign(reading.campaign)), leading.catalog.files
        work = head.name, head.tasks, files.datasets, reading
        await asyncio.to_thread(steps.require_unmixed, *work)
    if reading.files and reading.campaign in known and name not in known:  # the core refuses others
        await leading.leader.confirm()
        pages = leading.ledger.pages(leading.catalog.campaign(reading.campaign).family)
        await leading.offload.run(pages.rows, steps.require_a_match, pages, reading)


async def _supplier(
    leading: LeaderContext, step: CampaignSpec
) -> tuple[CampaignSpec, pa.Table] | None:
    """For a step with shared files: the campaign that copies them to the output area."""
    if not (step.outputs_of and (names := step.outputs_of.shared)):
        return None
    catalog, name = leading.catalog, step.name + SUPPLIER_SUFFIX
    try:
        msgspec.convert(name, Name)
        files = (await leading.file_ids(names)).tolist()
    except msgspec.ValidationError:
        raise BadInput(f"{step.name} needs a shorter name, so that {name} can be one") from None
    except NotFound as error:
        raise BadInput(f"shared: {error}") from None
    if name in catalog.campaign_ids and not catalog.campaign(name).supplies:
        raise Conflict(f"{step.name} would stage its shared files as {name}, which is taken")
    for retired in np.intersect1d(catalog.files.retired, files).tolist():
        raise BadInput(f"shared: {catalog.files.names[retired]} has been retired")
    spec = CampaignSpec(
        name=name, command=SUPPLY, allow_empty_output=True, pools=step.pools, priority=step.priority
    )
    columns = {"task": list(map(str, range(len(files)))), "files": [[file] for file in files]}
    return spec, pa.table(columns, TASKS_SCHEMA)


async def _as_first_submitted(leading: LeaderContext, name: str, tasks: TaskBatch) -> str | None:
    """Return a known campaign's blob if it has these tasks, which 0.3.0 stored in another form."""
    if name not in leading.catalog.campaign_ids:
        return None
    known = leading.catalog.campaign(name)
    same = await asyncio.to_thread(known.tasks.same_as, tasks)
    return known.facts.declared.blob if same and not known.step else None


async def submit(leading: LeaderContext, submission: Submission, caller: Caller) -> Submitted:
    """Accept a campaign, for a request that has been through `calls.sign`."""
    supplier = await _supplier(leading, submission.spec)
    version = (await leading.archive()).version
    with leading.scratch() as tasks, leading.scratch() as left:
        work = _resolve(leading, submission, tasks, left)
        answer, patterns = await calls.proving_wanted(leading, caller, work)
        if not answer.accepted:
            return answer
        blob, batch = await leading.publish_tasks(tasks)
        blob = await _as_first_submitted(leading, submission.spec.name, batch) or blob
        skipped = tables.upload_rows(left) if left.exists() else 0
        skipped_blob = await leading.blobs.publish(left) if skipped else None
    news = answer.outcome.message
    if supplier:
        with leading.scratch() as tasks:
            tables.write(supplier[1], tasks)
            supply = supplier[0], *await leading.publish_tasks(tasks)
        answer.outcome = await leading.leader.ask(
            leading.engine.submit_supplied, (submission.spec, blob, batch), supply
        )
        answer.outcome.message += f". The campaign {supplier[0].name} stages its shared files"
    else:
        rest = skipped, skipped_blob, patterns, bool(submission.sample)
        answer.outcome = await leading.leader.ask(
            leading.engine.submit, submission.spec, blob, batch, *rest
        )
    if patterns and answer.outcome.changed and not news:
        growth.submitted(leading, submission.spec.name, version)
    if news:
        answer.outcome.message += f". {'Awaited' if patterns else 'Skipped'}: {news}"
    return answer


async def plan(leading: LeaderContext, submission: Submission) -> Forecast:
    """What `submit` would lead to."""
    with leading.scratch() as path, leading.scratch() as left:
        answer, _ = await _resolve(leading, submission, path, left)
        if not answer.accepted:
            raise BadInput(answer.outcome.message)
        spec, tasks = submission.spec, await asyncio.to_thread(tables.MappedTasks, path)
        engine = leading.leader.engine_now()
        context, parts = engine.context, engine.scheduler
        if tasks.count and request_proposal.suits(context, tasks):
            site = request_proposal.of_cluster(
                context, parts, parts.figures.forecaster, spec, tasks
            )
            return await leading.offload.run(0, request_proposal.forecast, site, spec)
        picture = proposal.of_cluster(context, parts, parts.figures.forecaster.measures)
        if (reading := spec.outputs_of) and not tasks.count:
            return await _plan_step(leading, picture, spec, reading)
        rows = len(leading.catalog.files) + len(tasks.inputs)
        return await leading.offload.run_large(rows, proposal.forecast, picture, spec, tasks)


async def _plan_step(
    leading: LeaderContext, picture: proposal.Picture, spec: CampaignSpec, reading: Reading
) -> Forecast:
    catalog = leading.catalog
    if spec.name in catalog.campaign_ids and not catalog.campaign(spec.name).ended:
        raise Conflict(f"{spec.name} is running already: `carousel status` has its forecast")
    if reading.campaign not in catalog.campaign_ids:
        raise BadInput(
            f"there is no campaign {reading.campaign!r} whose outputs {spec.name} could read: "
            "submit it first, or plan both with --inventory and --beside"
        )
    parent = catalog.campaign(reading.campaign).root
    supply = step_proposal.supply_of(parent, picture)
    await _supplier(leading, spec)  # which refuses unknown shared files
    await leading.leader.confirm()
    pages = leading.ledger.pages(parent.family)
    files, size_bytes = await leading.offload.run(pages.rows, steps.measure, pages, reading)
    supply = replace(supply, files_each=files, bytes_each=size_bytes)
    return await leading.offload.run_large(
        len(catalog.files), step_proposal.forecast, picture, spec, reading, supply
    )


async def command(leading: LeaderContext, command: Command, caller: Caller) -> Outcome:
    if isinstance(command, Amend | Redo):
        await _check_new_command(leading, command)
    if change := isinstance(command, Amend) and command.destination:
        if change.url is not None:
            destination.check_url(change.url)
        for route in change.routes or ():
            destination.check_url(route.url)
        if change.path is not None:
            destination.check_template(change.path)
    if isinstance(command, ChangeCampaign) and command.verb == "close":
        return await growth.close(leading, command)
    if isinstance(command, Redo):
        if command.replace_superseded:
            raise BadInput(destination.NO_REPLACING)
        return await superseding.redo(leading, command, caller)
    if isinstance(command, DeleteOutputs):
        return await superseding.delete(leading, command, caller)
    tasks = None
    if isinstance(command, ChangeTasks) and command.tasks is not None:
        campaign = leading.catalog.campaign(command.campaign)
        tasks = await caller.awaits(leading.task_ids(campaign, command.tasks))
    outcome = await leading.leader.ask(leading.engine.command, command, tasks)
    if isinstance(command, DrainWorker) and command.drained:
        outcome.message += _unless_known(command.host, leading.engine.scheduler.hosts())
    return outcome


def _unless_known(host: str, hosts: list[str]) -> str:
    """A host may be drained before its pilots come, so a misspelt one cannot be refused."""
    if host in hosts:
        return ""
    hint = "".join(f"; did you mean {name}?" for name in difflib.get_close_matches(host, hosts, 1))
    return f". No worker there is connected now{hint}"
