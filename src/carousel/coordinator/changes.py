"""The requests that change the catalog.

One whose caller leaves is dropped while its tables are being worked out, which touches only scratch
files. After that it runs to its end.
"""

import asyncio
import difflib
from collections.abc import Mapping
from dataclasses import replace
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa

from carousel.common.streams import sha256_of
from carousel.coordinator import (
    calls,
    expansions,
    growth,
    inquiries,
    members,
    mixing,
    preparation,
    reductions,
    steps,
    superseding,
    tables,
    trials,
)
from carousel.coordinator.callers import Caller
from carousel.coordinator.context import LeaderContext
from carousel.core.campaigns import settings
from carousel.core.campaigns.intake import Candidate
from carousel.core.catalog.account import is_final
from carousel.core.catalog.bulk import TaskBatch
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import Declared
from carousel.core.forecast import proposal, step_proposal
from carousel.core.status import newcomers_obstacle, picture_for
from carousel.errors import BadInput, Conflict, NotFound, TooLarge
from carousel.inputs.resolve import TASKS_SCHEMA
from carousel.protocol import arity, destination, template
from carousel.protocol.api import Submission, Submitted
from carousel.protocol.arity import Arity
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
        if change.command:
            await asyncio.to_thread(arity.check, change.command, _arity_for_amending(campaign))


def _arity_for_amending(campaign: Campaign) -> Arity:
    """Release 0.5.0 kept no arity of a campaign on tape, so there the last command tells."""
    root, last = campaign.root, campaign.facts.commands[-1]
    unknown = not (root.facts.declared.arity or root.step or root.single)
    if unknown and any("{inputs" in word for word in last):
        return Arity(most=2)
    return root.facts.declared.arity_under(root.spec)


async def _check_new_label(leading: LeaderContext, change: Amend | Redo) -> None:
    """Check a command or a destination's path that brings in `{dataset}`."""
    path = change.destination.path if isinstance(change, Amend) and change.destination else None
    if not mixing.names_dataset(change.command or (), path):
        return
    catalog, campaign = leading.catalog, leading.catalog.campaign(change.campaign)
    there = campaign.destination
    if not mixing.names_dataset(campaign.facts.commands[-1], there.path if there else None):
        chain = mixing.chain_to(catalog, campaign.name, {})
        await asyncio.to_thread(mixing.require_one_dataset, chain, catalog.files.datasets)


async def _resolve(
    leading: LeaderContext,
    submission: Submission,
    new: Mapping[str, Candidate],
    tasks: Path,
    left: Path,
) -> tuple[Submitted, Declared]:
    """Write the submission's tasks, unless it is not accepted, and any that are left out. The
    record has no blobs yet.
    """
    spec, known = submission.spec, leading.catalog.campaign_ids
    lenient = spec.name in known and leading.catalog.campaign(spec.name).scope.lenient
    record = Declared(0, spec, "", sample=bool(submission.sample), strict_inputs=True)
    if spec.destination:
        destination.check(spec.destination)
    if spec.outputs_of:
        await asyncio.to_thread(preparation.check_payload, spec, (), lenient)
        record.dataset_edition = leading.catalog.files.datasets.edition
        if spec.name not in known:
            await _review_step(leading, record, spec.outputs_of, new)
        await steps.write_tasks(leading.catalog, record, spec.outputs_of, new, tasks)
        return Submitted(accepted=True, outcome=Outcome(changed=False, message="")), record
    upload, unknown = leading.uploads.path(submission.upload), leading.uploads.fresh()
    try:
        work = submission, lenient, spec.name not in known, [tasks, unknown, left]
        has_index = bool(leading.catalog.site.member_index)
        if has_index and await asyncio.to_thread(preparation.names_members, upload):
            index, rows = await members.index_of(leading)
            record.dataset_edition = await leading.dataset_edition()
            found = await leading.ask_archive(rows, preparation.resolve_tasks, upload, *work, index)
        else:
            record.dataset_edition = await leading.dataset_edition()
            found = await leading.ask_about_upload(preparation.resolve_tasks, upload, *work)
    finally:
        leading.uploads.settle(unknown)
    record.patterns, record.arity, record.unmixed = found.patterns, found.arity, found.unmixed
    if spec.name not in known and tasks.exists():
        await _review_head(leading, record, tasks)
    answer = Submitted(
        accepted=tasks.exists(),
        outcome=Outcome(changed=False, message=found.news),
        unknown=found.unknown,
        unknown_upload=unknown.name if found.unknown else None,
    )
    return answer, record


async def _review_head(leading: LeaderContext, record: Declared, tasks: Path) -> None:
    """Check the datasets of a new campaign's tasks, if it has a use for those."""
    is_labelled = mixing.labels_results(record.spec)
    if is_labelled or is_external(record.spec.command):
        listed = await asyncio.to_thread(tables.MappedTasks, tasks)
        chain = [mixing.Link(record, listed, is_open=bool(record.patterns))]
        inventory = leading.catalog.files.datasets
        if is_labelled:
            await asyncio.to_thread(mixing.require_one_dataset, chain, inventory)
        else:
            record.leases_mixed = await asyncio.to_thread(mixing.is_mixed, chain, inventory)


async def _review_step(
    leading: LeaderContext, record: Declared, reading: Reading, new: Mapping[str, Candidate]
) -> None:
    """Check a new step against its parent, and note in its record what follows from that."""
    catalog, spec = leading.catalog, record.spec
    if not (chain := mixing.chain_to(catalog, reading.campaign, new)):
        return  # the core refuses it
    if reading.with_raw:
        record.arity = Arity.of_step(reading, chain[-1].declared.arity or Arity())
    await asyncio.to_thread(arity.check, spec.command, record.arity_under(spec))
    record.unmixed = await asyncio.to_thread(
        mixing.review_step, chain, record, catalog.files.datasets
    )
    if is_external(spec.command):
        whole = [*chain, chain[0]._replace(declared=record)]
        record.leases_mixed = await asyncio.to_thread(
            mixing.is_mixed, whole, catalog.files.datasets
        )
    if reading.files and reading.campaign in catalog.campaign_ids:
        await leading.leader.confirm()
        parent = leading.catalog.campaign(reading.campaign).root
        pages, is_over = leading.ledger.pages(parent.family), is_final(parent)
        await leading.offload.run(pages.rows, steps.require_matches, pages, reading, is_over)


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
    if known.facts.declared.strict_inputs and bool(known.tasks.datasets) != bool(tasks.datasets):
        return None
    same = await asyncio.to_thread(known.tasks.same_as, tasks)
    return known.facts.declared.blob if same and not known.step else None


async def _skipped_blob(leading: LeaderContext, name: str, left: Path, rows: int) -> str | None:
    """Name the table of the tasks that are left out. A repeat's has the name of the first."""
    if name not in leading.catalog.campaign_ids:
        return await leading.blobs.publish(left)
    known = leading.catalog.campaign(name)
    if (first := known.facts.declared).skipped_blob:
        both = await inquiries.skipped(leading, known), left
        if await leading.offload.run(first.skipped + rows, preparation.skip_the_same, *both):
            return first.skipped_blob
    return (await asyncio.to_thread(sha256_of, left)).hex()


async def _prepare(
    leading: LeaderContext, submission: Submission, new: Mapping[str, Candidate], caller: Caller
) -> tuple[Submitted, Candidate | None]:
    """Work out a submission's tasks and publish them, unless it has unknown inputs."""
    spec, supplier = submission.spec, await _supplier(leading, submission.spec)
    with leading.scratch() as tasks, leading.scratch() as left:
        work = _resolve(leading, submission, new, tasks, left)
        answer, record = await calls.proving_wanted(leading, caller, work)
        known = spec.name in leading.catalog.campaign_ids
        if not answer.accepted:
            if known:
                answer.outcome.message += (
                    f". A campaign named {spec.name!r} exists already, and stays as it is"
                )
            return answer, None
        if known:  # the log will never name these
            blob = (await asyncio.to_thread(sha256_of, tasks)).hex()
            batch: TaskBatch = await asyncio.to_thread(tables.MappedTasks, tasks)
        else:
            settings.check(spec, leading.engine.context.settings.pools)
            blob, batch = await leading.publish_tasks(tasks)
        if record.patterns:
            await asyncio.to_thread(batch.make_ready, True)
        blob = await _as_first_submitted(leading, spec.name, batch) or blob
        skipped = tables.upload_rows(left) if left.exists() else 0
        skipped_blob = await _skipped_blob(leading, spec.name, left, skipped) if skipped else None
    record.blob, record.skipped, record.skipped_blob = blob, skipped, skipped_blob
    candidate = Candidate(record, batch)
    if supplier:
        with leading.scratch() as tasks:
            tables.write(supplier[1], tasks)
            blob, batch = await leading.publish_tasks(tasks)
        candidate.supplier = Declared(0, supplier[0], blob), batch
    return answer, candidate


async def submit(
    leading: LeaderContext, submissions: list[Submission], caller: Caller
) -> list[Submitted]:
    """Accept all of these campaigns or none, for a request that has been through `calls.sign`."""
    if repeats := await calls.answer_repeated_submit(leading, [it.spec for it in submissions]):
        return [Submitted(accepted=True, outcome=outcome) for outcome in repeats]
    version = (await leading.archive()).version
    answers, candidates = list[Submitted](), list[Candidate]()
    new: dict[str, Candidate] = {}  # with the rounds of reductions, as is `every`
    every: list[Candidate] = []
    for submission in submissions:
        try:
            for spec in reductions.steps_for(leading.catalog, submission.spec, new):
                its = msgspec.structs.replace(submission, spec=spec)
                answer, candidate = await _prepare(leading, its, new, caller)
                if candidate:
                    new[spec.name] = candidate
                    every.append(candidate)
        except (BadInput, Conflict, TooLarge) as error:
            if len(submissions) == 1:
                raise
            raise type(error)(f"{submission.spec.name}: {error}") from None
        if not candidate:
            outcome = Outcome(changed=False, message=f"{submission.spec.name} is refused")
            other = Submitted(accepted=False, outcome=outcome)
            return [answer if each is submission else other for each in submissions]
        answers.append(answer)
        candidates.append(candidate)
    firsts = {it.spec.name: it.first for it in submissions}
    for candidate in every:
        name = candidate.record.spec.name
        if (first := firsts.get(name, firsts.get(name.rpartition(".")[0]))) is not None:
            await trials.choose(leading.catalog, candidate, first, every)
    await leading.leader.ask(leading.engine.submit_together, every)
    for answer, candidate in zip(answers, candidates, strict=True):
        news, record = answer.outcome.message, candidate.record
        answer.outcome = candidate.outcome
        if rounds := reductions.members(leading.catalog, record.spec.name)[:-1]:
            answer.outcome.message += f". Its rounds are {', '.join(it.name for it in rounds)}"
        if candidate.supplier:
            supplier = candidate.supplier[0].spec.name
            answer.outcome.message += f". The campaign {supplier} stages its shared files"
        if record.patterns and answer.outcome.changed and not news:
            growth.submitted(leading, record.spec.name, version)
        if news:
            answer.outcome.message += f". {'Awaited' if record.patterns else 'Skipped'}: {news}"
    return answers


async def plan(leading: LeaderContext, submission: Submission, owner: str | None) -> Forecast:
    """What `submit` would lead to."""
    answer, reading = await _play(leading, submission), submission.spec.outputs_of
    parent = leading.catalog.campaign(reading.campaign).root if reading else None
    obstacle = newcomers_obstacle(leading.leader.engine_now(), parent, owner)
    answer.unknown = answer.unknown or obstacle
    return answer


async def _play(leading: LeaderContext, submission: Submission) -> Forecast:
    with leading.scratch() as path, leading.scratch() as left:
        answer, _ = await _resolve(leading, submission, {}, path, left)
        if not answer.accepted:
            raise BadInput(answer.outcome.message)
        spec, tasks = submission.spec, await asyncio.to_thread(tables.MappedTasks, path)
        picture = picture_for(leading.leader.engine_now(), spec.name)
        if (reading := spec.outputs_of) and not tasks.count:
            return await _plan_step(leading, picture, spec, reading)
        rows = len(tasks.inputs) + sum(len(it.tasks.inputs) for it in picture.demand.wants)
        picture = await leading.offload.run(0, proposal.detached, picture, tasks)
        return await leading.offload.run_large(rows, proposal.forecast, picture, spec, tasks)


async def _plan_step(
    leading: LeaderContext, picture: proposal.Picture, spec: CampaignSpec, reading: Reading
) -> Forecast:
    catalog = leading.catalog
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
    return step_proposal.forecast(picture, spec, reading, supply)


async def command(leading: LeaderContext, command: Command, caller: Caller) -> Outcome:
    """Expand it, check all that it comes to, and only then record that."""
    if isinstance(command, DeleteOutputs):
        return await reductions.delete(leading, command, caller)
    whole = await reductions.expand(leading, command)
    for each in (*whole.changes, *whole.redos):
        await _check_words(leading, each)
    if whole.redos or superseding.amends_a_trial(leading, command):
        return await superseding.redo(leading, whole, caller)
    if len(whole.changes) > 1:
        return await expansions.carry_out(leading, whole.changes)
    if isinstance(command, ChangeCampaign) and command.verb == "close":
        return await growth.close(leading, command)
    tasks = None
    if isinstance(command, ChangeTasks) and command.tasks is not None:
        campaign = leading.catalog.campaign(command.campaign)
        tasks = await caller.awaits(leading.task_ids(campaign, command.tasks))
    return await leading.leader.ask(leading.engine.command, command, tasks)


async def finish_repeat(leading: LeaderContext, command: Command, first: Outcome) -> Outcome:
    """See to the redos that an earlier copy of an amendment has begun."""
    if not superseding.amends_a_trial(leading, command):
        return first
    return await superseding.finish_trial(leading, await reductions.expand(leading, command), first)


async def _check_words(leading: LeaderContext, command: Command) -> None:
    if isinstance(command, Amend | Redo):
        await _check_new_command(leading, command)
        await _check_new_label(leading, command)
    if change := isinstance(command, Amend) and command.destination:
        if change.url is not None:
            destination.check_url(change.url)
        for route in change.routes or ():
            destination.check_url(route.url)
        if change.path is not None:
            destination.check_template(change.path)
    if isinstance(command, Redo) and command.replace_superseded:
        raise BadInput(destination.NO_REPLACING)


def with_advice(leading: LeaderContext, command: Command, outcome: Outcome) -> Outcome:
    """Add what goes by the present state, and so is not kept for a repeat."""
    if isinstance(command, DrainWorker) and command.drained:
        outcome.message += _unless_known(command.host, leading.engine.scheduler.hosts())
    return outcome


def _unless_known(host: str, hosts: list[str]) -> str:
    """A host may be drained before its pilots come, so a misspelt one cannot be refused."""
    if host in hosts:
        return ""
    hint = "".join(f"; did you mean {name}?" for name in difflib.get_close_matches(host, hosts, 1))
    return f". No worker there is connected now{hint}"
