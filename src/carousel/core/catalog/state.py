"""The durable state. It changes only by `apply`, alike on the leader and on every follower."""

from collections import defaultdict
from collections.abc import Callable, Collection, Iterator, Sequence
from difflib import get_close_matches
from itertools import chain, islice
from typing import Any, TypeVar, cast, get_args

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from carousel.common import units
from carousel.core.catalog import (
    deliveries,
    failure_groups,
    history,
    mentions,
    node_changes,
    notes,
    outputs,
    set_aside,
    standing,
    trials,
)
from carousel.core.catalog import records as r
from carousel.core.catalog.bulk import Bulk, EnclosedTasks, FileBatch, TaskBatch, extended
from carousel.core.catalog.campaign import (
    LAST_CLAIMING,
    NO_NODE,
    PAGE_SHIFT,
    Campaign,
    Facts,
    FailureGroup,
    Step,
    bits_at,
    with_all_made_from,
)
from carousel.core.catalog.changes import Changes
from carousel.core.catalog.cold_store import Medium
from carousel.core.catalog.files import PART_ROWS, Files, count_into, parts_of
from carousel.core.catalog.groups import GroupRecord
from carousel.core.catalog.hooks import HookRecord
from carousel.core.catalog.node import Node
from carousel.core.catalog.people import PeopleRecord
from carousel.core.catalog.records import TaskFlag, TaskState
from carousel.core.catalog.sealing import Sealing
from carousel.core.catalog.site_facts import SiteFacts
from carousel.core.catalog.steps import Ints
from carousel.errors import NotFound
from carousel.protocol.commands import MAX_INPUTS_PER_TASK, SUPPLIER_SUFFIX, SUPPLY
from carousel.protocol.worker import Result

COMMITTED = int(TaskState.COMMITTED)
MOST_COMPARED_NAMES = 500

T = TypeVar("T")
Unclaimed = Sequence[int] | NDArray[np.int32]


class Catalog:
    def __init__(self, medium: Callable[[], Medium] = Medium) -> None:
        """`medium` makes what a cold store for ended campaigns lies in."""
        self.site = SiteFacts(has_flaws_stored=True)
        self.files = Files()
        self.campaigns: list[Campaign] = []  # there may be millions: pass over `unsealed()`
        self.sealing = Sealing(medium, self.owner_of)
        self.campaign_ids: dict[str, int] = {}
        self.node_ids: dict[str, int] = {}
        self.unfinished: dict[int, Campaign] = {}  # those that have not ended, in no set order
        self.half_redone: dict[int, Campaign] = {}  # those whose redos are due their second step
        self.changes = Changes()
        # For a snapshot. It is told which campaigns the record may change.
        self.before_apply: Callable[[r.Record, Collection[int]], None] | None = None
        self._attached: dict[str, Bulk] = {}
        self._appliers = self._appliers_by_type()

    def _appliers_by_type(self) -> dict[type, Callable[[Any], Unclaimed | None]]:
        return {
            r.FilesAdded: self._files_changed,
            r.FilesMoved: self._files_changed,
            r.FilesCorrected: self._files_corrected,
            r.FilesScanned: lambda record: self.site.note_scan(record),
            r.OutdatedMarked: lambda record: self.site.mark_outdated(record),
            r.Declared: self._declared,
            r.TasksListed: self._tasks_listed,
            r.TasksAdded: self._tasks_added,
            r.Searched: lambda it: self.campaigns[it.campaign].note_search(it.version),
            r.Closed: self._closed,
            r.Approved: lambda it: trials.approve(self.campaigns[it.campaign], it),
            r.TasksFormed: self._tasks_formed,
            r.TasksRepeated: self._tasks_repeated,
            r.Growing: self._growing,
            r.StepRedone: self._step_redone,
            r.Reconfigured: self._reconfigured,
            r.PhaseChanged: self._phase_changed,
            r.Settled: self._settled,
            r.Paused: self._paused,
            r.Amended: self._amended,
            r.RevisionWithdrawn: self._revision_withdrawn,
            r.OutputsDeleted: lambda it: outputs.delete(self.campaigns[it.campaign], it),
            r.TasksChanged: self._tasks_changed,
            r.Committed: self._committed,
            r.Failed: self._failed,
            r.Blamed: self._blamed,
            r.UsualChanged: lambda it: history.note_usual(self.campaigns[it.campaign], it),
            r.FailuresRefused: lambda _: None,
            r.Suspected: lambda record: self.site.note_suspicions(record),
            r.NodeJoined: self._node_joined,
            **dict.fromkeys(node_changes.APPLIERS, self._node_changed),
            r.AttemptsVoided: self._attempts_voided,
            r.SupersededCounted: self._superseded_counted,
            r.FollowUpOwed: lambda it: self.site.owe_follow_up(it),
            r.WithdrawnCounted: self._withdrawn_counted,
            r.OutputsReviewed: lambda record: standing.note_review(self, record),
            r.ReviewEnded: lambda record: self.site.end_review(record),
            r.OutputsMoved: lambda it: outputs.move(self.campaigns[it.campaign], it),
            r.InputsResized: lambda record: self.campaigns[record.campaign].resize(record),
            r.OutputsGone: lambda it: outputs.mark_gone(self.campaigns[it.campaign], it),
            **dict.fromkeys(deliveries.APPLIERS, self._delivery_changed),
            r.DestinationChanged: self._destination_changed,
            r.MountSeen: self._mount_seen,
            r.Limited: self._limited,
            r.MembersIndexed: lambda record: self.site.index_members(record),
            r.LevelRaised: lambda record: self.site.raise_level(record),
            **dict.fromkeys((r.CapSet, r.PoolAdded), lambda it: self.site.note_capacity(it)),
            r.FilesFailing: self._files_failing,
            r.CartridgeHeld: self._cartridge_held,
            r.HostDrained: self._host_drained,
            r.OrdersProven: self._orders_proven,
            r.SplitChosen: self._split_chosen,
            **dict.fromkeys((r.LaterSweep, r.Yielded), self._claims_noted),
            **dict.fromkeys((r.CampaignHeld, r.CampaignReleased), self._hold_noted),
            **dict.fromkeys((r.SetAside, r.TakenUp), self._set_aside),
            **dict.fromkeys(get_args(GroupRecord), lambda record: self.site.groups.apply(record)),
            r.Noted: lambda note: self.apply(notes.typed(note)),
            r.RestoredFromBackup: self._restored,
            **dict.fromkeys(get_args(PeopleRecord), lambda record: self.site.people.apply(record)),
            **dict.fromkeys(get_args(HookRecord), lambda record: self.site.hooks.apply(record)),
        }

    def attach(self, blob: str, bulk: Bulk) -> None:
        """Hand over a blob's content, just before applying the record that names it."""
        self._attached[blob] = bulk

    def apply(self, record: r.Record) -> Unclaimed:
        """Return the files, without repeats, whose last claim this record ended."""
        touched = self._touched_by(record)
        if self.before_apply:
            self.before_apply(record, touched)
        for number in touched:
            self.sealing.unseal(self.campaigns[number])
        recounted = mentions.tasks_of(record) if self.sealing.follows(touched) else ()
        for number, tasks in recounted:
            self.sealing.recount(self.campaigns[number], tasks, -1)
        unclaimed = self._appliers[type(record)](record)
        for number, tasks in recounted:
            self.sealing.recount(self.campaigns[number], tasks, 1)
        if isinstance(record, standing.CAUSES):
            standing.review_causes(self, record)
        self.note_changed(touched)
        return () if unclaimed is None else unclaimed

    def _touched_by(self, record: r.Record) -> Collection[int]:
        """Return the campaigns that are there already, and that the record may change."""
        if type(record) is r.Committed:
            return {result.campaign for result in record.results}
        if type(record) is r.Failed:
            return {failure.campaign for failure in record.failures}
        if isinstance(record, r.FilesCorrected):
            return list(self._parts_reading(self._resized_by(record)[0]))
        if isinstance(record, r.SupersededCounted):
            return record.output_bytes
        if isinstance(record, r.RestoredFromBackup):
            return range(len(self.campaigns))
        if isinstance(record, r.SetAside | r.TakenUp):
            return [it.id for it in with_all_made_from(self.campaigns[record.campaign])]
        number = getattr(record, "campaign", None)
        return {number, self.campaigns[number].root.id} if isinstance(number, int) else ()

    def note_changed(self, campaigns: Collection[int]) -> None:
        self.changes.note(campaigns)
        for number in campaigns:
            campaign = self.campaigns[number]
            if ended := campaign.ended:
                self.sealing.ended(campaign)
                self.site.evidence.pop(number, None)
            _set_or_clear(self.unfinished, number, None if ended else campaign)
            is_due = campaign.facts.half_redone and not campaign.set_aside_by
            _set_or_clear(self.half_redone, number, campaign if is_due else None)

    def unsealed(self) -> list[Campaign]:
        """Return in order the campaigns for which a leader may have anything to do unasked."""
        return self.sealing.unsealed()

    def with_outputs(self) -> Iterator[Campaign]:
        """Yield at least each campaign that has an output on the storage nodes."""
        return (it for it in self.campaigns if not it.sealed or it.label.kept_bytes)

    def reading(self, files: Ints) -> Iterator[tuple[Campaign, Ints, Ints]]:
        """Yield each campaign that reads any of these rising files, with a task and its file for
        each such input. A thread may ask.
        """
        for number in self.sealing.may_read(files) if len(files) else ():
            tasks, read = self.campaigns[number].tasks.reading(files)
            if len(tasks):
                yield self.campaigns[number], tasks, read

    def campaign(self, name: str) -> Campaign:
        if name not in self.campaign_ids:
            raise NotFound(f"there is no campaign named {name!r}")
        return self.campaigns[self.campaign_ids[name]]

    def names_like(self, name: str) -> list[str]:
        """Return the name of a recent campaign that this may be a misspelling of, if any."""
        latest = islice(reversed(self.campaign_ids), MOST_COMPARED_NAMES)
        return get_close_matches(name, list(latest), 1)

    def owner_of(self, campaign: Campaign) -> str | None:
        """A redo goes with its root, and a supplier with its step."""
        its = campaign if campaign.sealed else campaign.root.supplies or campaign.root
        return self.site.people.owners.get(its.id)

    def party_of(self, campaign: Campaign) -> tuple[str, str]:
        """Return the group and the owner whose share it uses. With no groups, all are in one."""
        group = self.group_of(campaign) if self.site.groups.by_name else ""
        return group, self.owner_of(campaign) or ""

    def group_of(self, campaign: Campaign) -> str:
        if campaign.sealed:
            return self.site.people.group_for(self.owner_of(campaign), campaign.label.group)
        root = campaign.root.supplies or campaign.root
        return self.site.people.group_for(self.owner_of(root), root.spec.group)

    def patience_s(self, campaign: Campaign) -> float | None:
        """Return for how long it may hold others up before it gives up claims; None for ever."""
        by_operators = self.site.groups.patience_s(self.group_of(campaign))
        return 0 if campaign.spec.may_step_aside else by_operators

    def lends(self, campaign: Campaign) -> bool:
        """Return whether a request's files are kept only for the campaign's started tasks."""
        return self.site.groups.all_lend or campaign.spec.keep_for == "started"

    def step_supplied_by(self, name: str) -> Campaign | None:
        """The step with shared files, if any, whose supplier has this name."""
        number = self.campaign_ids.get(name.removesuffix(SUPPLIER_SUFFIX))
        if number is None or not name.endswith(SUPPLIER_SUFFIX):
            return None
        reading = self.campaigns[number].spec.outputs_of
        return self.campaigns[number] if reading and reading.shared else None

    def input_bytes_of(self, campaign: Campaign, rows: Ints) -> int:
        if (step := campaign.step) and not step.raw:
            return int(step.size.values[step.key.values[rows]].sum())
        return self.files.bytes_of(campaign.tasks.inputs_of(rows))

    def derive_claims(self) -> NDArray[np.int32]:
        """Count the claims from first principles, by parts. `files.claims` always equals this."""
        claims = np.zeros(len(self.files), np.int32)  # too short while a restart reads the files
        for campaign in self.unsealed():
            count = campaign.tasks.count if campaign.active and campaign.unfinished else 0
            for first in range(0, count, PART_ROWS):
                files = campaign.claimed_inputs(np.arange(first, min(first + PART_ROWS, count)))
                claims = extended(claims, max(len(claims), int(files.max(initial=-1)) + 1))
                count_into(claims, files)
        return claims

    def onlookers(self, root: Campaign) -> list[int]:
        """Its steps whose owners would not be let to read it, were it intermediate."""
        people = self.site.people
        operators = {token.name for token in people.valid().values() if token.role == "operator"}
        entitled = {None, people.owners.get(root.id), *operators}
        return [step.id for step in root.readers if people.owners.get(step.id) not in entitled]

    def add_campaign(self, facts: Facts, tasks: TaskBatch) -> Campaign:
        if reading := facts.declared.spec.outputs_of:
            self.sealing.unseal(self.campaign(reading.campaign))
            tasks = Step(tasks, self.campaign(reading.campaign))
        return self._link(Campaign(len(self.campaigns), facts, tasks))

    def add_paged_out(self, stored: Sequence[tuple[Facts, bytes]]) -> None:
        """Add stored campaigns straight to the cold store. After OSError, none has been added."""
        for campaign in self.sealing.take_in(len(self.campaigns), stored):
            (self._list if campaign.sealed else self._link)(campaign)

    def _list(self, campaign: Campaign) -> None:
        self.campaigns.append(campaign)
        self.campaign_ids[campaign.name] = campaign.id
        self.changes.note([campaign.id])

    def _link(self, campaign: Campaign) -> Campaign:
        if campaign.step:
            campaign.step.parent.readers.append(campaign)
        if (parent := campaign.facts.declared.parent) is not None:
            self.sealing.unseal(self.campaigns[parent])
            campaign.root = self.campaigns[parent].root
            campaign.family = campaign.root.family
            campaign.family.append(campaign)
        user = self.step_supplied_by(campaign.name)
        if user and user.step and campaign.facts.declared.spec.command == SUPPLY:
            user.step.supplier, campaign.supplies = campaign, user
        self._list(campaign)
        self.sealing.added(campaign)
        self.note_changed([campaign.id])
        return campaign

    def _files_changed(self, record: r.FilesAdded | r.FilesMoved) -> None:
        batch = self._attached.pop(record.blob)
        if not isinstance(batch, FileBatch):
            raise TypeError(f"blob {record.blob} is not an inventory")
        if isinstance(record, r.FilesAdded):
            record = replace(record, floor=max(record.floor, self.site.restored_floor))
            self.files.add(batch, record.floor)
        else:
            self.files.move(batch)
        self.site.inventory.append(record)

    def _resized_by(self, record: r.FilesCorrected) -> tuple[Ints, Ints]:
        """Return in order the files whose sizes it is about to change, and what each gains."""
        batch = self._attached[record.blob]
        if not isinstance(batch, FileBatch) or batch.ids is None:
            raise TypeError(f"blob {record.blob} is not a change of the inventory")
        growth = batch.size - self.files.size[batch.ids]
        files, rows = np.unique(batch.ids[growth != 0], return_index=True)
        return files.astype(np.int32), growth[growth != 0][rows]

    def _files_corrected(self, record: r.FilesCorrected) -> None:
        resized, growth = self._resized_by(record)
        self.files.correct(batch := cast(FileBatch, self._attached.pop(record.blob)), record.floor)
        self.site.end_edition()
        self.site.corrected_floor = record.floor
        self.site.forget_differing(np.asarray(batch.ids)[batch.rewritten])
        for number, parts in self._parts_reading(resized).items():
            campaign = self.campaigns[number]
            for tasks, files in parts:
                state, facts = campaign.state[tasks], campaign.facts
                more_bytes = growth[resized.searchsorted(files)]
                facts.input_bytes += int(more_bytes.sum())
                facts.committed_input_bytes += int(more_bytes[state >= COMMITTED].sum())
                facts.superseded_input_bytes += int(more_bytes[state > COMMITTED].sum())
                if withdrawn := facts.flaws.get(r.Flaw.WITHDRAWN):
                    withdrawn.input_bytes += int(more_bytes[bits_at(withdrawn.bits, tasks)].sum())
        self.site.inventory.append(record)

    def _parts_reading(self, files: Ints) -> dict[int, Iterator[tuple[Ints, Ints]]]:
        """Give what `reading` does, by campaign, and search only as far as the parts are taken."""
        found: dict[int, Iterator[tuple[Ints, Ints]]] = {}
        for number in self.sealing.may_read(files) if len(files) else ():
            if first := next(parts := self.campaigns[number].tasks.reading_in_parts(files), None):
                found[number] = chain([first], parts)
        return found

    def _task_list(self, blob: str) -> TaskBatch:
        tasks = self._attached.pop(blob)
        if not isinstance(tasks, TaskBatch):
            raise TypeError(f"blob {blob} is not a task list")
        return tasks

    def _declared(self, record: r.Declared) -> None:
        if record.enclosed and record.blob not in self._attached:
            self.attach(record.blob, EnclosedTasks(record.enclosed))
        tasks = self._task_list(record.blob)
        facts = Facts(
            declared=record,
            priority=record.spec.priority,
            commands=[record.spec.command],
            revisions=[record.first_revision or 1],
            counts=[tasks.count] + [0] * (len(TaskState) - 1),
            input_bytes=tasks.input_bytes or self.files.bytes_of(tasks.inputs),
            growing=record.patterns is not None or record.spec.outputs_of is not None,
        )
        facts.floor = self.site.restored_floor
        facts.sent = {facts.revisions[0]: record.spec.sent} if record.spec.sent else {}
        history.decided(campaign := self.add_campaign(facts, tasks), record, "submitted")
        trials.begin(campaign)
        self.site.hooks.reopened(campaign.root.name)

    def _tasks_listed(self, record: r.TasksListed) -> None:
        campaign, tasks = self.campaigns[record.campaign], self._task_list(record.blob)
        editions = campaign.facts.dataset_editions
        if record.dataset_edition > (editions[-1][1] if editions else 0):
            editions.append((campaign.listed, record.dataset_edition))
        if record.piece:
            tasks = campaign.longest.plus(tasks)
            campaign.facts.pieces[record.blob] = tasks.count
        else:
            campaign.facts.grown_blob = record.blob
        campaign.waiting, campaign.facts.waiting_blob = tasks, record.blob

    def _tasks_added(self, record: r.TasksAdded) -> None:
        campaign, tasks = self.campaigns[record.campaign], self._task_list(record.blob)
        tasks = campaign.longest.head(campaign.facts.pieces.get(record.blob, tasks.count))
        facts, added = campaign.facts, tasks.count - campaign.tasks.count
        inputs = tasks.inputs[len(campaign.tasks.inputs) :]
        campaign.tasks = tasks
        campaign.fit_columns()
        campaign.attempt[tasks.count - added :] = record.floor
        campaign.touch(np.arange(tasks.count - added, tasks.count))
        if facts.waiting_blob == record.blob:
            campaign.waiting = facts.waiting_blob = None
        facts.counts[TaskState.OPEN] += added
        facts.input_bytes += self.files.bytes_of(inputs)
        if campaign.active:
            count_into(self.files.claims, inputs)
        history.decided(campaign, record, f"took in {units.count(added, 'more task')}")

    def _closed(self, record: r.Closed) -> None:
        campaign = self.campaigns[record.campaign]
        campaign.facts.growing = False
        history.decided(campaign, record, "closed")

    def _step(self, number: int) -> tuple[Campaign, Step]:
        campaign = self.campaigns[number]
        if campaign.step is None:
            raise TypeError(f"{campaign.name} is not a step")
        return campaign, campaign.step

    def _tasks_formed(self, record: r.TasksFormed) -> None:
        (campaign, step), sizes = self._step(record.campaign), np.frombuffer(record.sizes, "<i8")
        counts, sources, pieces = map(r.unpack, (record.counts, record.sources, record.pieces))
        step.form(counts, sources, pieces, sizes, np.frombuffer(record.closures, np.uint8))
        campaign.facts.input_bytes += int(sizes.sum())
        history.opened(campaign, len(sizes))

    def _tasks_repeated(self, record: r.TasksRepeated) -> None:
        (campaign, step), tasks = self._step(record.campaign), r.unpack(record.tasks)
        trials.note_repeat(campaign)
        step.repeat(step.key.values[tasks])
        campaign.facts.input_bytes += self.files.bytes_of(campaign.tasks.inputs_of(tasks))
        self.site.hooks.reopened(campaign.name)
        history.opened(campaign, len(tasks))

    def _growing(self, record: r.Growing) -> None:
        campaign = self.campaigns[record.campaign]
        campaign.facts.growing = record.growing
        if record.growing:
            self.site.hooks.reopened(campaign.name)
        campaign.facts.finished_at = record.at if campaign.ended else None

    def _step_redone(self, record: r.StepRedone) -> None:
        self.campaigns[record.campaign].facts.redone_as.append(record)

    def _reconfigured(self, record: r.Reconfigured) -> None:
        campaign = self.campaigns[record.campaign]
        old, new = campaign.spec, record.spec
        if (old.memory_bytes, old.time_limit_s) != (new.memory_bytes, new.time_limit_s):
            campaign.facts.shortfalls.clear()  # the owner's new figures are to start from
        if new.intermediate and not old.intermediate:
            campaign.facts.onlookers = record.onlookers
        campaign.spec = campaign.facts.spec = new
        history.decided(campaign, record, record.what)

    def _claim(self, tasks: TaskBatch, inputs: NDArray[np.int32]) -> None:
        if inputs is tasks.inputs and tasks.readers is not None:
            self.files.claims[: len(tasks.readers)] += tasks.readers
        else:
            count_into(self.files.claims, inputs)
        tasks.readers = None

    def _unclaim(self, inputs: NDArray[np.int32]) -> Unclaimed:
        claims = self.files.claims
        if len(inputs) <= PART_ROWS:  # not worth a pass over the inventory
            np.subtract.at(claims, inputs, np.int32(1))
            return np.unique(inputs[claims[inputs] == 0])
        was_claimed = claims != 0
        for part in parts_of(inputs):
            np.subtract.at(claims, part, np.int32(1))
        return np.asarray(np.arange(len(claims), dtype=np.int32)[was_claimed & (claims == 0)])

    def _phase_changed(self, record: r.PhaseChanged) -> Unclaimed | None:
        campaign = self.campaigns[record.campaign]
        facts, was_active = campaign.facts, campaign.active
        self._remember_split(campaign)
        facts.phase = record.phase
        facts.on_trial &= record.phase != r.Phase.CANCELLED
        history.decided(campaign, record, record.phase.name.lower())
        if campaign.active == was_active:
            return None
        facts.floor = max(facts.floor, record.floor)
        if campaign.active:
            self._claim(campaign.tasks, campaign.claimed_inputs())
            return None
        if facts.settled:
            facts.spans[-1] = (facts.spans[-1][0], record.at)
        facts.settled = False
        return self._unclaim(campaign.claimed_inputs())

    def _settled(self, record: r.Settled) -> None:
        facts = self.campaigns[record.campaign].facts
        facts.settled = True
        facts.spans.append((record.at, None))

    def _paused(self, record: r.Paused) -> None:
        campaign = self.campaigns[record.campaign]
        campaign.facts.paused = record.paused
        history.decided(campaign, record, "paused" if record.paused else "resumed")

    def _amended(self, record: r.Amended) -> None:
        campaign = self.campaigns[record.campaign]
        if record.priority is not None:
            campaign.facts.priority = record.priority
            history.decided(campaign, record, f"priority set to {record.priority}")
        if record.command is not None:
            campaign.facts.commands.append(record.command)
            campaign.facts.revision_floors.append(record.floor)
            campaign.revisions.append(record.revision or campaign.revision + 1)
            if campaign.spec.sent:
                campaign.facts.sent[campaign.revision] = campaign.spec.sent
            history.decided(campaign, record, f"command replaced by revision {campaign.revision}")

    def _revision_withdrawn(self, record: r.RevisionWithdrawn) -> None:
        campaign = self.campaigns[record.campaign]
        campaign.facts.withdrawn.append(record.revision)
        if campaign.made_by(record.revision).any():
            campaign.facts.half_redone[record.revision] = record.at
            campaign.facts.withdrawn_bytes = None
            campaign.facts.redoing |= {record.revision: record.redo} if record.redo else {}
        campaign.facts.floor = max(campaign.facts.floor, record.floor)
        history.decided(campaign, record, f"revision {record.revision} withdrawn, to be redone")

    def _tasks_changed(self, record: r.TasksChanged) -> Unclaimed | None:
        campaign, tasks, state = (
            self.campaigns[record.campaign],
            r.unpack(record.tasks),
            record.state,
        )
        if state == TaskState.SUPERSEDED:
            outputs.supersede(campaign, record, self.input_bytes_of)
            for part in parts_of(tasks) if campaign.facts.flaws else ():
                standing.store(self, campaign, part, np.zeros(len(part), np.uint8))
            return None
        before = campaign.state[tasks]
        allowed = (
            state in r.TASK_MOVES[old] for old in np.flatnonzero(np.bincount(before)).tolist()
        )
        if state == COMMITTED or not all(allowed):
            raise ValueError(f"tasks of {campaign.name} cannot become {state.name}")
        self._remember_split(campaign)
        if campaign.ended and state < TaskState.ABANDONED:
            self.site.hooks.reopened(campaign.name, campaign.root.name)
        for old, count in enumerate(np.bincount(before).tolist()):
            campaign.facts.counts[old] -= count
        campaign.facts.counts[state] += len(tasks)
        campaign.state[tasks] = state
        campaign.touch(tasks)
        history.note_cause(campaign, record)
        if state == TaskState.OPEN:
            campaign.failures[tasks] = 0
        elif state == TaskState.DEFERRED and record.cause != r.Cause.PARENT:
            flag = np.uint8(TaskFlag.WAS_DEFERRED)
            # A task that is deferred for the first time has had no later sweep.
            campaign.facts.swept &= bool((campaign.flags[tasks] & flag).all())
            campaign.flags[tasks] |= flag
        elif state == TaskState.UNREADABLE and len(tasks):
            campaign.facts.unreadable = record.reason
            failure_groups.add_input(campaign, tasks, record)
        elif record.cause == r.Cause.DISSOLVED:
            self._dissolved(*self._step(campaign.id), tasks)
        campaign.attempt[tasks[(before > LAST_CLAIMING) | (state > LAST_CLAIMING)]] = record.floor
        history.changed(campaign, record, len(tasks))
        if not campaign.active:
            return None
        if state <= LAST_CLAIMING:
            self._claim(campaign.tasks, campaign.tasks.inputs_of(tasks[before > LAST_CLAIMING]))
            return None
        return self._unclaim(campaign.tasks.inputs_of(tasks[before <= LAST_CLAIMING]))

    def _dissolved(self, campaign: Campaign, step: Step, tasks: NDArray[np.int32]) -> None:
        campaign.flags[tasks] |= np.uint8(TaskFlag.DISSOLVED)
        step.dissolve(keys := step.key.values[tasks])
        campaign.facts.input_bytes -= int(step.size.values[keys].sum())

    def _committed(self, record: r.Committed) -> Unclaimed:
        by_campaign: defaultdict[int, list[Result]] = defaultdict(list)
        for result in record.results:
            by_campaign[result.campaign].append(result)
        self.site.note_successes(record)
        unclaimed: list[int] = []
        for number, results in by_campaign.items():
            campaign = self.campaigns[number]
            self._commit(campaign, results, unclaimed)
            standing.note_commits(self, campaign, results)
            if campaign.spec.container:
                campaign.facts.images |= {it.revision: it.image for it in results if it.image}
            if not campaign.facts.counts[0] and campaign.ended:
                campaign.facts.finished_at = record.at
        has_folders = len(unclaimed) > MAX_INPUTS_PER_TASK * len(record.results)
        return np.array(unclaimed, np.int32) if has_folders else unclaimed  # released in portions

    def _commit(self, campaign: Campaign, results: list[Result], unclaimed: list[int]) -> None:
        claims, sizes, node_ids = self.files.claims_at, self.files.size.data, self.node_ids
        facts, states, holders = campaign.facts, campaign.state_at, campaign.holder_at
        if not facts.settled:
            raise ValueError(f"tasks of {campaign.name} cannot commit")
        tasks, attempts = [result.task for result in results], campaign.attempt_at
        inputs = campaign.all_inputs(tasks)
        opened, seconds, input_bytes, output_bytes = len(results), facts.committed_seconds, 0, 0
        for result in results:
            task = result.task
            if before := states[task]:
                if TaskState.COMMITTED not in r.TASK_MOVES[before]:
                    raise ValueError(f"task {task} of {campaign.name} cannot commit")
                facts.counts[before] -= 1
                opened -= 1
            states[task] = COMMITTED
            attempts[task] = result.attempt
            if result.receipts:
                first, second = result.receipts
                holders[task + task] = node_ids[first.node]
                holders[task + task + 1] = node_ids[second.node]
            seconds += result.seconds
            if result.peak_kib:
                facts.committed_cpu_ms += result.cpu_ms or 0
                if result.peak_kib > facts.peak_kib:
                    facts.peak_kib = result.peak_kib
            output_bytes += result.size
        if campaign.is_download:  # so nothing looks for its outputs
            campaign.holders[tasks] = NO_NODE
            campaign.flags[tasks] |= np.uint8(TaskFlag.DROPPED | TaskFlag.DELETED)
            facts.deleted += len(tasks)
        campaign.changed_pages.update([task >> PAGE_SHIFT for task in tasks])
        for file in inputs:
            input_bytes += sizes[file]
            claims[file] = left = claims[file] - 1
            if not left:
                unclaimed.append(file)
        if step := campaign.step:
            step.output_bytes.values[tasks] = [result.size for result in results]
            input_bytes += int(step.size.values[step.key.values[tasks]].sum())
        for result in results if facts.shortfalls else ():
            facts.shortfalls.pop(result.task, None)
        facts.counts[0] -= opened
        facts.counts[COMMITTED] += len(results)
        facts.committed_seconds = seconds
        facts.committed_input_bytes += input_bytes
        facts.output_bytes += output_bytes

    def _failed(self, record: r.Failed) -> None:
        for failure in record.failures:
            campaign, task = self.campaigns[failure.campaign], failure.task
            campaign.facts.failures += 1
            if failure.is_loss:
                self.site.note_loss(failure)
            if failure.exceeded:
                memory, time = campaign.facts.shortfalls.get(task, (0, 0))
                lacked_time = failure.exceeded == "time"
                campaign.facts.shortfalls[task] = memory + (not lacked_time), time + lacked_time
            keys = {"cause": failure.cause, "host": failure.host}
            for file in campaign.inputs(task)[:1]:
                keys["cartridge"] = self.files.cartridge_names[self.files.cartridge[file]]
            for kind, key in keys.items():
                failure_groups.add(campaign, kind, key, FailureGroup(1, failure, record.at))

    def _blamed(self, record: r.Blamed) -> None:
        campaign = self.campaigns[record.campaign]
        for task in r.unpack(record.tasks).tolist():
            campaign.failures[task] = min(int(campaign.failures[task]) + 1, 255)
            campaign.changed_pages.add(task >> PAGE_SHIFT)

    def _node_joined(self, record: r.NodeJoined) -> None:
        if record.name not in self.node_ids:
            self.node_ids[record.name] = len(self.site.nodes)
            floor = self.site.restored_floor  # it may have joined in the part that a backup lacks
            self.site.nodes.append(Node(len(self.site.nodes), record.name, write_off_floor=floor))
            self.site.nodes[-1].share_known = self.site.learned_bytes is None
        node = self.site.nodes[self.node_ids[record.name]]
        node.incarnation, node.url, node.twin = record.incarnation, record.url, record.twin
        node.most_bytes, node.standing, node.joining = record.most_bytes, "good", record.joining
        node.rack, node.takes_outputs = record.rack, record.takes_outputs

    def _node_changed(self, record: Any) -> None:
        node_changes.APPLIERS[type(record)](self.site, record)

    def _attempts_voided(self, record: r.AttemptsVoided) -> None:
        campaign, tasks = self.campaigns[record.campaign], r.unpack(record.tasks)
        campaign.attempt[tasks] = record.floors
        campaign.touch(tasks)

    def _superseded_counted(self, record: r.SupersededCounted) -> None:
        self.site.superseded_counted = True
        for number, output_bytes in record.output_bytes.items():
            self.campaigns[number].facts.superseded_output_bytes = output_bytes

    def _withdrawn_counted(self, record: r.WithdrawnCounted) -> None:
        self.campaigns[record.campaign].facts.withdrawn_bytes = record.output_bytes

    def _delivery_changed(self, record: Any) -> None:
        deliveries.APPLIERS[type(record)](self.campaigns[record.campaign], record)

    def _destination_changed(self, record: r.DestinationChanged) -> None:
        campaign, new = self.campaigns[record.campaign], record.destination
        deliveries.change_destination(campaign, new)
        history.decided(
            campaign, record, f"destination set to {new}" if new else "destination removed"
        )

    def _mount_seen(self, record: r.MountSeen) -> None:
        self.site.mounts = sorted({*self.site.mounts, record.mount})
        self.campaigns[record.campaign].facts.mount_known = True

    def _limited(self, record: r.Limited) -> None:
        self.site.drive_limit, self.site.buffer_limit_bytes = record.drives, record.buffer_bytes

    def _files_failing(self, record: r.FilesFailing) -> None:
        if record.files:
            self.site.failing[record.cartridge] = record
        else:
            self.site.failing.pop(record.cartridge, None)

    def _cartridge_held(self, record: r.CartridgeHeld) -> None:
        _set_or_clear(self.site.held_cartridges, record.cartridge, record.reason)

    def _host_drained(self, record: r.HostDrained) -> None:
        _set_or_clear(self.site.drained_hosts, record.host, record.reason)

    def _orders_proven(self, record: r.OrdersProven) -> None:
        self.site.in_fixed_order, self.site.put_last = record.campaigns, record.last

    def _split_chosen(self, record: r.SplitChosen) -> None:
        self.site.split = record.shares

    def _remember_split(self, campaign: Campaign) -> None:
        """The split moves without regard to tasks that have no claims, and they may come back."""
        facts = campaign.facts
        if not facts.split or (
            campaign.active and not any(facts.counts[LAST_CLAIMING + 1 : COMMITTED])
        ):
            facts.split = self.site.split

    def _claims_noted(self, record: r.LaterSweep | r.Yielded) -> None:
        history.note_claims(self.campaigns[record.campaign], record)

    def _hold_noted(self, record: r.CampaignHeld | r.CampaignReleased) -> None:
        history.note_hold(self.campaigns[record.campaign], record)

    def _set_aside(self, record: r.SetAside | r.TakenUp) -> None:
        if isinstance(record, r.SetAside):
            self.site.set_aside_floor = record.floor
        set_aside.apply(self.campaigns[record.campaign], record)

    def _restored(self, record: r.RestoredFromBackup) -> None:
        self.site.end_edition()
        self.site.earlier_loss_floor = self.site.loss_floor if record.lossless else None
        self.site.restored_floor, self.site.learned_doubt_bytes = record.floor, 0
        self.site.learned_bytes, self.site.learned_doubts = None if record.keeps_shares else 0, {}
        self.site.learned_edition, self.site.sharing_edition = 0, record.floor
        self.site.people.restored(record.at)
        for campaign in self.campaigns:
            campaign.facts.floor = record.floor
            if not record.lossless:
                deliveries.doubt(campaign, record)
        for node in self.site.nodes:
            if not record.lossless:  # its copies may be far along the sweep, and so in the way
                node.write_off_floor = record.floor
            node.share_known = record.keeps_shares  # also if it was destroyed then
        for number in record.redone:
            self.campaigns[number].root.facts.redo_forgotten = True


def _set_or_clear(table: dict[Any, T], key: Any, value: T | None) -> None:
    if value is None:
        table.pop(key, None)
    else:
        table[key] = value
