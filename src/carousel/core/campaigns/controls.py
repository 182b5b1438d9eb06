"""Operators' commands, turned into records. A repeat changes nothing, and says so."""

import sys
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import partial

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from carousel.common.units import count, duration, size
from carousel.core.campaigns import acceptance, capacity, outdated, trials
from carousel.core.campaigns.intake import Intake
from carousel.core.campaigns.redo import Redos
from carousel.core.campaigns.revisions import revision_for
from carousel.core.campaigns.settings import check_amendment, reconfigure
from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.cold_store import ColdStoreDamaged
from carousel.core.catalog.records import Phase, TaskState
from carousel.core.catalog.ties import head_of
from carousel.core.catalog.trials import awaits_approval
from carousel.core.context import Context, Scheduling
from carousel.core.outputs.delivery.collection import collect
from carousel.core.outputs.delivery.manager import Deliveries
from carousel.core.outputs.delivery.redirect import change_destination
from carousel.core.outputs.room import review_drain
from carousel.core.steps.removals import foresee
from carousel.errors import BadInput, Conflict, Internal, NotFound
from carousel.protocol import commands as c
from carousel.protocol import levels, shell
from carousel.protocol.commands import Outcome

Tasks = NDArray[np.int32]

HELD = (TaskState.HELD, TaskState.UNREADABLE)
CLAIMING = (TaskState.OPEN, *HELD)
# For each verb: the new state, the states it takes by default, and those it takes by name.
TASK_VERBS = {
    "retry": (
        TaskState.OPEN,
        (*HELD, TaskState.DEFERRED),
        (*HELD, TaskState.DEFERRED, TaskState.ABANDONED),
    ),
    "abandon": (TaskState.ABANDONED, HELD, (*CLAIMING, TaskState.DEFERRED)),
    "defer": (TaskState.DEFERRED, HELD, CLAIMING),
}


@dataclass(slots=True)
class _Change:
    """What a command comes to. With no records, things are as asked already."""

    what: str
    records: list[r.Record]
    tasks: int = 0
    withdrawn: list[tuple[Campaign, Tasks | None]] | None = None  # whose claims end. None: all
    reopened: Tasks = field(default_factory=lambda: np.zeros(0, np.int32))
    tries_again: Campaign | None = None  # its trial runs again


class Controls:
    def __init__(
        self,
        context: Context,
        scheduler: Scheduling,
        intake: Intake,
        deliveries: Deliveries,
        redos: Redos,
    ) -> None:
        self._context, self._scheduler, self._intake = context, scheduler, intake
        self._catalog, self._deliveries, self._redos = context.catalog, deliveries, redos

    def check(self, command: c.Command) -> tuple[int, list[c.Redo]]:
        """Raise if it would be refused now. Return how many tasks it takes, and its redos."""
        change = self._change(command, None)
        if not (root := change.tries_again):
            return change.tasks, []
        amended = (it for it in change.records if isinstance(it, r.Amended) and it.command)
        keeps = next((it.revision for it in amended if it.campaign == root.id), None)
        return change.tasks, trials.reruns(self._catalog, self._redos, root, keeps or root.revision)

    def command(self, request: int, command: c.Command, tasks: Tasks | None) -> None:
        context = self._context
        change = self._change(command, tasks)
        if isinstance(command, c.ChangeTasks):
            require_at_most(command.at_most, change.tasks, "task")
        elif isinstance(command, c.Collect):
            require_at_most(command.at_most, change.tasks, "output")
        outcome = Outcome(changed=bool(change.records), message=change.what)
        work = self._work_out(command, change, outcome)
        if command.dry_run:
            context.in_turns(self._answer_after(request, work, outcome))
            return
        deque(work, maxlen=0)  # its records go through the same tasks in this turn
        if isinstance(command, c.ChangeTasks) and command.verb == "retry":
            campaign = self._catalog.campaign(command.campaign)
            if tasks is None and (refused := self._deliveries.retry(campaign)):
                again = f"delivery of {count(refused, 'refused output')} is tried again"
                outcome.message = f"{outcome.message}; {again}" if outcome.changed else again
                outcome.changed = True
            if tasks is None and (lost := self._deliveries.seek_again(campaign)):
                again = (
                    f"{count(lost, 'output')} with no copy will be looked for at the destination"
                )
                outcome.message = f"{outcome.message}; {again}" if outcome.changed else again
                outcome.changed = True
            self._retry(request, campaign, change, outcome)
            return
        self._intake.signer.will_answer(outcome)
        for record in change.records:
            context.record(record)
        match command:
            case c.Amend() if root := change.tries_again:
                answer = partial(self._answer, request, outcome)
                trials.run_again(context, self._scheduler, self._intake, self._redos, root, answer)
            case c.Approve():
                head = head_of(self._catalog.campaign(command.campaign))
                if len(change.reopened):
                    self._retry(request, head, change, outcome)
                else:
                    self._intake.answer_when_settled(request, head, outcome, head.name)
            case c.ChangeCampaign(verb="resume"):
                campaign = self._catalog.campaign(command.campaign)
                self._intake.answer_when_settled(request, campaign, outcome)
            case _:
                self._answer(request, outcome)

    def _retry(self, request: int, campaign: Campaign, change: _Change, outcome: Outcome) -> None:
        tasks, signer = change.reopened, self._intake.signer

        def as_things_stand() -> Outcome:
            if waiting := int(np.count_nonzero(campaign.state[tasks] == TaskState.DEFERRED)):
                message = (
                    f"{count(len(tasks), 'task')} of {campaign.name} will run; "
                    f"{waiting:,} must wait for room in the buffer, and are deferred until then"
                )
                return replace(outcome, message=message)
            if len(tasks) and campaign.facts.phase == Phase.QUEUED:
                return replace(outcome, message=f"{outcome.message}; it is queued, with no claims")
            return outcome

        def decided() -> None:
            answer = partial(self._intake.reply, request, campaign, as_things_stand())
            self._intake.when_claims_bind(campaign, answer)

        self._scheduler.retry(campaign, tasks, decided)
        if outcome.changed:  # perhaps with no record, if it only tries a delivery again
            signer.will_answer(as_things_stand())
            signer.for_later()()

    def _answer(self, request: int, outcome: Outcome) -> None:
        self._context.ready.replies.append((request, outcome))

    def _change(self, command: c.Command, tasks: Tasks | None) -> _Change:
        match command:
            case c.ChangeCampaign(verb="accept_outdated"):
                campaign = self._catalog.campaign(command.campaign)
                return _Change(*outdated.accept(self._context.now, self._catalog, campaign))
            case c.ChangeCampaign():
                campaign = self._catalog.campaign(command.campaign)
                if campaign.root.facts.set_aside and command.verb in ("cancel", "resume"):
                    return self._take_up(campaign, command.verb)
                return self._change_campaign(campaign, command.verb)
            case c.ChangeTasks():
                return self._change_tasks(self._live(command.campaign), command.verb, tasks)
            case c.Approve():
                return self._approve(self._live(command.campaign), command.anyway)
            case c.AcceptRestore():
                campaign = self._catalog.campaign(command.campaign)
                return _Change(*acceptance.accept(self._context.now, self._catalog, campaign))
            case c.Amend():
                return self._amend(command)
            case c.Collect():
                return _Change(*collect(self._context.now, self._catalog, command))
            case c.Limit():
                return self._limit(command)
            case c.SetCap():
                return _Change(*capacity.set_cap(self._context, self._scheduler, command))
            case c.FinishUpgrade():
                what = f"the catalog is at level {levels.LEVEL}, and no coordinator can go back"
                raised: list[r.Record] = [r.LevelRaised(self._context.now, levels.LEVEL)]
                return _Change(what, raised if self._catalog.site.level < levels.LEVEL else [])
            case c.AddPool():
                return _Change(*capacity.add_pool(self._context, command))
            case c.HoldCartridge():
                return self._hold(command)
            case c.DrainWorker():
                return self._drain_worker(command)
            case c.ChangeNode():
                return self._change_node(command)
        raise TypeError(f"{type(command).__name__} has a call of its own")

    def _answer_after(self, request: int, work: Iterator[int], outcome: Outcome) -> Iterator[None]:
        portions = self._context.settings.portions
        pairs = (rows * portions.pairs / portions.files for rows in work)
        try:
            yield from self._context.allowance.in_turns(pairs)
        except ColdStoreDamaged:
            raise
        except Exception as bug:  # a dry run changes nothing, so it fails alone
            failure = Internal(f"the dry run failed: {type(bug).__name__}: {bug}")
            failure.__cause__ = bug
            self._context.ready.replies.append((request, failure))
        else:
            self._answer(request, outcome)

    def _work_out(self, command: c.Command, change: _Change, outcome: Outcome) -> Iterator[int]:
        """Complete the outcome, and yield the size of each part of that work before doing it."""
        portion = self._context.settings.portions.files if command.dry_run else sys.maxsize
        if change.records:
            outcome.tasks = change.tasks
            outcome.message = "dry run: " * command.dry_run + outcome.message
            if change.withdrawn is not None:
                yield from self._count_freed(change.withdrawn, outcome, portion)
            yield from foresee(self._catalog, change.records, outcome, portion)
        else:
            outcome.message = f"nothing to change: {outcome.message}"
        if isinstance(command, c.ChangeCampaign | c.ChangeTasks) or (
            isinstance(command, c.Amend) and (command.priority, command.command) != (None, None)
        ):
            outcome.message += _redos_under_way(self._catalog.campaign(command.campaign))

    def _count_freed(
        self, withdrawn: list[tuple[Campaign, Tasks | None]], outcome: Outcome, portion: int
    ) -> Iterator[int]:
        files, found = self._catalog.files, [(np.zeros(0, np.int32), np.zeros(0, np.intp))]
        for campaign, chosen in (it for it in withdrawn if it[0].active):
            listed = campaign.tasks
            tasks = listed.count if chosen is None else len(chosen)
            each = max(1, len(listed.inputs) // max(1, listed.count))
            for start in range(0, tasks, most := max(1, portion // each)):
                end = min(start + most, tasks)
                yield (end - start) * each
                rows = chosen
                if most < tasks:
                    rows = np.arange(start, end, dtype=np.int32)
                    rows = rows if chosen is None else chosen[rows]
                inputs = campaign.claimed_inputs(rows)
                found.append(np.unique_counts(self._scheduler.staged(inputs)))
        inputs, claims = map(np.concatenate, zip(*found, strict=True))
        staged, places = np.unique_inverse(inputs)
        freed = staged[files.claims[staged] == np.bincount(places, claims)]
        outcome.freed_files, outcome.freed_bytes = len(freed), int(files.size[freed].sum())
        outcome.message += (
            f"; this frees {size(outcome.freed_bytes)} in {count(len(freed), 'staged file')}"
        )

    def _live(self, name: str) -> Campaign:
        campaign = self._catalog.campaign(name)
        if campaign.facts.phase == Phase.CANCELLED:
            raise Conflict(f"{name} was cancelled: submit what is left of it under a new name")
        return campaign

    def _approve(self, campaign: Campaign, anyway: bool) -> _Change:
        head = self._live(head_of(campaign).name)
        if not head.facts.declared.first:
            raise Conflict(f"{head.name} was submitted without --first, and needs no approval")
        if not head.on_trial:
            return _Change(f"{head.name} has been approved", [])
        trials.check_approval(self._catalog, head, anyway=anyway)
        records, retried = trials.approval(self._context, head)
        tasks = head.facts.counts[TaskState.DEFERRED]
        what = (
            f"{head.name} is approved, with its steps: {count(tasks, 'further task')} will "
            "run, and the trial's outputs count"
        )
        return _Change(what, records, tasks, reopened=retried)

    def _take_up(self, campaign: Campaign, verb: str) -> _Change:
        """One that was cancelled may be set aside too, over what it still delivers."""
        is_cancelled = campaign.facts.phase == Phase.CANCELLED
        change = self._change_campaign(campaign, "cancel" if is_cancelled else verb)
        change.what += f"; {campaign.root.name} is no longer set aside"
        change.records.append(r.TakenUp(self._context.now, campaign.root.id))
        return change

    def _change_campaign(self, campaign: Campaign, verb: str) -> _Change:
        now, facts, name = self._context.now, campaign.facts, campaign.name
        if verb != "cancel":
            self._live(name)

        def move(phase: Phase, needed: bool) -> list[r.Record]:
            return [r.PhaseChanged(now, campaign.id, phase, self._context.next_id)] * needed

        if verb == "close":
            if facts.declared.patterns is None:
                raise Conflict(f"{name} was not submitted as open, so there is nothing to close")
            closed: list[r.Record] = [r.Closed(now, campaign.id)] * facts.growing
            return _Change(f"{name} is closed, and takes in no more files", closed)
        if verb in ("pause", "resume"):
            pause = verb == "pause"
            records: list[r.Record] = [r.Paused(now, campaign.id, pause)] * (facts.paused != pause)
            if pause:
                return _Change(f"{name} is paused, and keeps its claims", records)
            records += move(Phase.QUEUED, facts.phase == Phase.SUSPENDED)
            records += [r.CampaignReleased(now, campaign.id)] if facts.on_hold else []
            return _Change(acceptance.resumed(campaign, changes=bool(records)), records)
        phase = Phase.SUSPENDED if verb == "suspend" else Phase.CANCELLED
        # A step that has ended would run again after a redo of its parent.
        may_return = verb == "cancel" and campaign.step and not campaign.is_sample
        claims_outputs = verb == "cancel" and campaign.step and campaign.follows().any()
        if facts.phase != phase and campaign.ended and not (may_return or claims_outputs):
            return _Change(f"{name} has finished", [])
        withdrawn: list[tuple[Campaign, Tasks | None]] = [(campaign, None)]
        what = f"{name} is {phase.name.lower()}"
        records = trials.withhold_for_good(now, campaign) if verb == "cancel" else []
        what += ", and the outputs of its trial will not be delivered" * bool(records)
        records += move(phase, facts.phase != phase)
        if verb == "cancel" and campaign.step and (supplier := campaign.step.supplier):
            for member in (member for member in supplier.family if not member.ended):
                records.append(r.PhaseChanged(now, member.id, phase, self._context.next_id))
                withdrawn.append((member, None))
                what += f", and so is {member.name}"
        return _Change(what, records, campaign.unfinished, withdrawn)

    def _change_tasks(self, campaign: Campaign, verb: str, named: Tasks | None) -> _Change:
        state, by_default, by_name = TASK_VERBS[verb]
        if named is None:
            tasks = np.flatnonzero(np.isin(campaign.state, by_default, kind="table"))
        else:
            if not campaign.reads_tape:
                named = named[campaign.flags[named] & np.uint8(r.TaskFlag.DISSOLVED) == 0]
            chosen = np.isin(campaign.state[named], by_name)
            if verb == "abandon":  # one that was abandoned with its parent's still claims outputs
                chosen |= campaign.follows(named)
            tasks = np.unique(named[chosen])
        if verb == "retry" and campaign.on_trial:
            tasks = tasks[~awaits_approval(campaign, tasks)]
            if not len(tasks):
                return _Change(f"no task of the trial of {campaign.name} is held or deferred", [])
        if not len(tasks):
            states = " or ".join(s.name.lower() for s in (by_default if named is None else by_name))
            which = f"no task of {campaign.name}" if named is None else "none of these tasks"
            return _Change(f"{which} is {states}", [])
        context = self._context
        record = r.TasksChanged(
            context.now,
            campaign.id,
            r.pack(tasks),
            state,
            context.next_id,
            "by the owner",
            cause=r.Cause.OWNER,
        )
        are = "is" if len(tasks) == 1 else "are"
        what = f"{count(len(tasks), 'task')} of {campaign.name} {are} {state.name.lower()}"
        if state == TaskState.OPEN:
            return _Change(f"{what} again", [record], len(tasks), reopened=tasks.astype(np.int32))
        return _Change(what, [record], len(tasks), [(campaign, tasks.astype(np.int32))])

    def _amend(self, amend: c.Amend) -> _Change:
        """A cancelled campaign still delivers what it committed, so its destination may change."""
        check_amendment(self._catalog.campaign(amend.campaign), amend)
        changes, words, revised = [], amend.command, False
        if amend.settings is not None:
            campaign = self._catalog.campaign(amend.campaign)
            changes.append(_Change(*reconfigure(self._context, campaign, amend, amend.settings)))
            if revised := any(
                isinstance(x, r.Amended) and x.campaign == campaign.id for x in changes[0].records
            ):
                amend = replace(amend, command=None)  # that revision has it
        if not (amend.destination or amend.settings) or (amend.priority, amend.command) != (
            None,
            None,
        ):
            changes.append(self._amend_work(self._live(amend.campaign), amend, revised))
        if amend.destination is not None:
            campaign, now = self._catalog.campaign(amend.campaign), self._context.now
            moved = change_destination(now, campaign, amend.destination)
            changes.append(_Change(*moved))
        records = [record for change in changes for record in change.records]
        what = [change.what for change in changes]
        what += [f"its command is `{shell.shown(words)}`"] if words else []
        change = _Change("; ".join(what), records)
        campaign = self._catalog.campaign(amend.campaign)
        if campaign.on_trial and records and (words or amend.settings):
            if campaign is not campaign.root:
                raise Conflict(f"{campaign.name} is part of a trial: amend {campaign.root.name}")
            if campaign.facts.phase != Phase.CANCELLED:
                change.what += trials.in_words(campaign, records)
                change.tries_again = campaign
        return change

    def _amend_work(self, campaign: Campaign, amend: c.Amend, revised: bool) -> _Change:
        """If it is `revised`, the same amendment's settings make a revision, and name it."""
        facts, context = campaign.facts, self._context
        priority = None if amend.priority == facts.priority else amend.priority
        command = None if amend.command == facts.commands[-1] else amend.command
        revision = campaign.revision
        if command is not None:
            revision = revision_for(campaign, command, above=revision)
        what = f"{campaign.name} has priority {facts.priority if priority is None else priority}"
        what += "" if revised else f" and runs revision {revision} of its command"
        record = r.Amended(context.now, campaign.id, priority, command, context.next_id, revision)
        return _Change(what, [] if priority is None and command is None else [record])

    def _limit(self, limit: c.Limit) -> _Change:
        site, cap_bytes = self._catalog.site, self._context.settings.cap_bytes
        before = (site.drive_limit, site.buffer_limit_bytes)
        drives, buffer_bytes = (None, None) if limit.lift else before
        if limit.drives is not None:
            drives = limit.drives
        if limit.buffer_bytes is not None:
            buffer_bytes = limit.buffer_bytes
            if buffer_bytes > cap_bytes:
                raise BadInput(
                    f"a limit cannot raise the cap, which is {size(cap_bytes)}: use `carousel cap`"
                )
            self._scheduler.review_buffer_limit(buffer_bytes)
        what = (
            f"campaigns may use {'all' if drives is None else drives} drives and "
            f"{size(cap_bytes if buffer_bytes is None else buffer_bytes)} of buffer"
        )
        now, after_s = self._context.now, site.groups.yield_after_s
        records: list[r.Record] = []
        if (drives, buffer_bytes) != before:
            records.append(r.Limited(now, drives, buffer_bytes))
        if limit.yield_after_s is not None:
            after_s = None if limit.yield_after_s == "none" else limit.yield_after_s
        if after_s != site.groups.yield_after_s:
            records.append(r.YieldAfter(now, after_s))
        if after_s is not None:
            what += f", and give up claims that hold others up for {duration(after_s)}"
        elif limit.yield_after_s:
            what += ", and keep their claims unless their group or their file says otherwise"
        all_lend = limit.keep_for == "started" if limit.keep_for else site.groups.all_lend
        if all_lend != site.groups.all_lend:
            records.append(r.KeptFor(now, all_lend))
        if all_lend or limit.keep_for:
            tasks = "started tasks" if all_lend else "all tasks, unless their campaign lets it go"
            what += f"; a file that was read for a request is kept for {tasks}"
        return _Change(what, records)

    def _hold(self, hold: c.HoldCartridge) -> _Change:
        cartridge = self._catalog.files.cartridge_ids.get(hold.cartridge)
        if cartridge is None:
            raise NotFound(f"the inventory has no cartridge named {hold.cartridge!r}")
        reason = hold.reason if hold.held else None
        record = r.CartridgeHeld(self._context.now, cartridge, reason)
        same = self._catalog.site.held_cartridges.get(cartridge) == reason
        what = f"{hold.cartridge} {'is held' if hold.held else 'may be mounted'}"
        return _Change(what, [] if same else [record])

    def _drain_worker(self, drain: c.DrainWorker) -> _Change:
        reason = drain.reason if drain.drained else None
        record = r.HostDrained(self._context.now, drain.host, reason)
        same = self._catalog.site.drained_hosts.get(drain.host) == reason
        what = f"workers on {drain.host} {'get no new' if drain.drained else 'may take'} tasks"
        return _Change(what, [] if same else [record])

    def _change_node(self, change: c.ChangeNode) -> _Change:
        context, name = self._context, change.node
        if name not in self._catalog.node_ids:
            raise NotFound(f"no storage node named {name!r} has joined")
        node = context.nodes[self._catalog.node_ids[name]]
        facts = node.facts
        if change.verb == "destroyed":
            if node.peer is not None:
                raise Conflict(f"{name} is connected, so its disk is not gone: drain it instead")
            record = r.WrittenOff(context.now, facts.id, context.next_id, destroyed=True)
            what = f"{name} is written off for good, and its share goes to the other nodes"
            same = facts.standing == "destroyed" and facts.share_known
            return _Change(what, [] if same else [record])
        if change.verb == "write_off":
            if node.peer is not None:
                raise Conflict(f"{name} is connected, so there is no need to go on without it")
            what = f"{name} is written off until it returns, and its files are read again"
            return _Change(what, [r.WrittenOff(context.now, facts.id, context.next_id)] * node.away)
        if change.verb == "tidy":
            if facts.tidied_floor == self._catalog.site.restored_floor:
                return _Change(
                    f"{name} keeps no outputs for having been forgotten in a restore", []
                )
            seen = context.forgotten.get(facts.id)
            outputs = "any outputs" if seen is None else f"the {count(seen, 'output')}"
            what = f"{name} deletes for good {outputs} that the restored catalog does not know"
            return _Change(what, [r.NodeTidied(context.now, facts.id)])
        draining = change.verb == "drain"
        what = f"{name} is {'draining' if draining else 'in service'}"
        if facts.draining == draining:
            return _Change(what, [])
        others = [n.facts for n in context.nodes if n is not node and not n.facts.draining]
        others = [other for other in others if other.standing == "good"]
        if draining:
            if len(others) < 2:
                raise Conflict(f"outputs need two nodes: add one before draining {name}")
            left_bytes = sum(other.most_bytes for other in others)
            left_bytes = min(left_bytes, context.settings.cap_bytes)
            most_bytes = min(max(other.most_bytes for other in others), left_bytes)
            self._scheduler.review_buffer_limit(left_bytes, most_bytes)
            review_drain(context, node)
        return _Change(what, [r.NodeDraining(context.now, facts.id, draining)])


def require_at_most(agreed: int | None, found: int, noun: str) -> None:
    if agreed is not None and found > agreed:
        raise Conflict(
            f"by now this would take {count(found, noun)}, and not {agreed:,}. Nothing was "
            "changed: ask again"
        )


def _redos_under_way(campaign: Campaign) -> str:
    """They are part of its account, so its owner might think that they were steered with it."""
    going = [redo.name for redo in campaign.family[1:] if redo.unfinished]
    if campaign is not campaign.root or not going:
        return ""
    return f". Its redos are steered by their own names: {', '.join(going)}"
