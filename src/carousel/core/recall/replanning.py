"""When to plan, and letting campaigns in: each only with a certificate from what is on disk."""

from collections.abc import Callable
from dataclasses import replace
from functools import partial
from typing import Generic, NamedTuple, TypeVar

import numpy as np

from carousel.common.units import size
from carousel.core.buffer import copy_snapshot
from carousel.core.buffer.copies import Buffer
from carousel.core.buffer.room import under_limit
from carousel.core.catalog import records as r
from carousel.core.catalog.bulk import TaskBatch
from carousel.core.catalog.campaign import LAST_CLAIMING, Campaign
from carousel.core.catalog.records import Cause, Phase, TaskState
from carousel.core.context import Context
from carousel.core.peers import shares
from carousel.core.plan.demand import Demand, Ints, Want
from carousel.core.plan.guard import surplus
from carousel.core.plan.proof import Proof
from carousel.core.plan.proposals import Proposal, fits_at_once, propose, refusal
from carousel.core.plan.splits import Choice
from carousel.core.plan.stills import Stills
from carousel.core.recall.additions import Additions
from carousel.core.recall.campaign_admission import REOPENED, CampaignAdmission, has_claims
from carousel.core.recall.guarded import Blockage, Guarded, Lack
from carousel.core.recall.media import Media
from carousel.core.recall.sharing import Sharing
from carousel.core.recall.visits import Visits
from carousel.core.tasks.attempts import TaskQueue
from carousel.core.tasks.queues import TaskQueues
from carousel.errors import CarouselError, Conflict
from carousel.protocol.commands import CampaignSpec

RETRY_FRACTION = 1 / 50

E = TypeVar("E", bound=CampaignAdmission)


class Obstacles(NamedTuple):
    """All that can keep a plan from being as wished, and that goes away without a decision."""

    open_tasks: int
    joined_tasks: int  # of those; a large campaign with one input a task would hide their fall
    used_bytes: int
    absent_peers: int
    joined_bytes: int  # of those in use; campaigns that a drain spares would hide their fall


class _Begun(NamedTuple):
    """How things stood when a plan was begun."""

    drained: bool
    answers: int  # that were due
    obstacles: Obstacles
    sure_bytes: int  # a plan for more counts on the room of a node that is away
    unheard: bool
    yielding: frozenset[int]


class Replanner(Generic[E]):
    def __init__(
        self,
        context: Context,
        parts: tuple[Buffer, TaskQueues, Visits, Media, Guarded],
        make_admissions: Callable[[Callable[[], None], Callable[[], bool]], E],
    ) -> None:
        self._context, self._catalog = context, context.catalog
        self._buffer, self._queues, self._visits, self._media, self._admission = parts
        self.admissions = make_admissions(self.replan, self._is_planning)
        # These two are of the last proposal, the first unless things have changed since.
        self.crowded_out: dict[int, int] = {}
        self.choice = Choice(0)
        self._in_the_way: dict[int, frozenset[int]] = {}  # likewise
        self.behind_paused = frozenset[int]()  # likewise: they lack room that will not drain
        self._found_blockers = False
        self._weighed: frozenset[int] = frozenset()  # the campaigns that might have been in it
        self._answers: list[Callable[[], None]] = []  # to those retries, after the next plan
        self.busy = False
        self._stale = True
        self._storage_known = False
        # An earlier leader's reads may be queued, and no joined task comes in until they count.
        self._tape_known = not any(c.sealed or c.facts.spans for c in context.catalog.campaigns)
        self._copies_known = False  # all that earlier leaders ordered
        self._blind = False  # the work needs the room of a node whose copies are not known
        self._obstacles: Obstacles | None = None  # to the last plan, if it left a wish unmet
        self._sick = frozenset[int]()  # left out of the reads beside an unheard node
        self._blockage: Blockage | None = None  # the last for which another order was sought
        self._gapless: int | None = None  # the last file for which another split was sought
        context.barrier(self._storage_is_known)

    def replan(self) -> None:
        self._stale, self.crowded_out, self._in_the_way = True, {}, {}
        self.behind_paused = frozenset()
        self._admission.review(recount=True)

    def _is_planning(self) -> bool:
        """Say whether a plan is due that will weigh the campaigns which wait.
        A new leader's first such plan needs a tape service, which may stay away.
        """
        context, libraries = self._context, self._visits.libraries
        is_new = context.now < context.started_at + context.durations.tape_alarm_s
        if not self._tape_known:
            return is_new or any(library.peer is not None for library in libraries)
        return self.busy or self._stale

    def advance(self) -> None:
        admission = self._admission
        if self._media.rerouted:
            self._media.rerouted = False
            admission.rerouted()
            self.replan()
        if self.busy or self._buffer.taking_in:
            return
        self._stale |= admission.wants_a_plan()
        self._copies_known = self._copies_known or self._visits.all_known
        if self._visits.trusted and not self._tape_known:
            self._tape_known = True
            self._stale |= any(it.campaign.step for it in self.admissions.waits_for_a_plan())
        self._stale |= admission.unsure
        self._look_for_obstructions()
        self._stale |= self._obstacles is not None and self._weighed != self._yielding()
        has_drained = admission.frozen and not (self._stale or self._blind) and admission.drained
        # The bytes in use do not show a drain while other campaigns go on. The plan begins before
        # the thaw, or it would take their reads for the drain's, and ask for the next drain.
        self._stale |= bool(has_drained and admission.exempt)
        if not (self._stale or self._obstacles_shrank()):
            if has_drained:
                admission.frozen = False
                admission.reconsider()
                self._context.wake(self._context.now)
            return
        self._stale = True
        if not self.admissions.indexing and self._storage_known and any(self._buffer.shares):
            self._start()

    def _look_for_obstructions(self) -> None:
        """Drives that wait for room may be helped by another order, or by another split."""
        admission = self._admission
        if self._sick and not self._sick <= admission.halted():
            self._sick, self._stale = frozenset(), True
        if admission.lack is not Lack.ROOM:
            return
        if (blockage := admission.blockage()) not in (None, self._blockage):
            self._blockage, self._stale = blockage, True
        if admission.gapless not in (None, self._gapless) and admission.quiet:
            self._gapless, self._stale = admission.gapless, True

    def _gap_bytes(self) -> int:
        """The size of a file that has found no node with room, though the buffer had enough."""
        file, files = self._gapless, self._catalog.files
        if file is None or file in self._buffer.by_file or not files.claims[file]:
            self._gapless = None
            return 0
        return int(files.size[file])

    def retry(self, queue: TaskQueue, tasks: Ints, then: Callable[[], None]) -> None:
        """Tasks that gave up their claims, and their place in the fixed order, must be let in
        like a new campaign. Until then they are deferred.
        """
        context, state = self._context, queue.campaign.state[tasks]
        revives = len(tasks) and queue.campaign.ended and queue.campaign.active
        if revives and self.admissions.group_limit.is_full_for(queue):
            context.set_phase(queue.id, Phase.QUEUED)
        waits = (state > LAST_CLAIMING) & (queue.campaign.active and not queue.single)
        if not waits.all():
            context.set_tasks(
                queue.id, tasks[~waits], TaskState.OPEN, REOPENED[Cause.OWNER], Cause.OWNER
            )
        if len(abandoned := tasks[waits & (state == TaskState.ABANDONED)]):
            context.set_tasks(queue.id, abandoned, TaskState.DEFERRED, "to be retried")
        if len(new := tasks[waits & ~queue.campaign.retried(tasks)]):
            context.record(r.OutputsFlagged(context.now, queue.id, r.pack(new), r.TaskFlag.RETRIED))
        if waits.any():
            self.admissions.retry(queue, tasks[waits])
            self.admissions.advance()
        if waits.any() and queue.id in self._queues.sweep_places and any(self._buffer.shares):
            self._answers.append(then)
        else:
            then()

    def found_blockers(self) -> bool:
        """Return whether a plan has found sick campaigns in the way, since the last call."""
        found, self._found_blockers = self._found_blockers, False
        return found

    def keeping_out(self) -> frozenset[int]:
        """Return the sick campaigns whose room a queued one lacks, as a plan has shown."""
        if self.busy or self._stale or self._weighed != self._yielding():
            return frozenset()
        able = (by for c, by in self._in_the_way.items() if self._could_start(self._queues.all[c]))
        return frozenset[int]().union(*able)

    def _could_start(self, queue: TaskQueue) -> bool:
        is_queued = (
            queue.campaign.facts.phase == Phase.QUEUED or queue.id in self.admissions.in_part
        )
        return is_queued and not queue.stalled

    def _yielding(self) -> frozenset[int]:
        """The campaigns that may have to yield and are sick, if any other is queued."""
        found = self.may_yield()
        if found and any(map(self._could_start, self.admissions.waits_for_a_plan())):
            return found
        return frozenset()

    def may_yield(self) -> frozenset[int]:
        """Return the sick campaigns of the sweep that may be made to give up claims."""
        return frozenset(
            queue.id
            for queue in self._queues.swept.values()
            if ((queue.stalled or queue.stuck) and queue.open_tasks) or queue.held_bytes
            if self._catalog.patience_s(queue.campaign) is not None
        )

    def tasks_withdrawn(self) -> None:
        self._stale |= self._obstacles is not None
        self._admission.review(recount=True)

    def review_split(self) -> None:
        """The nodes or the inventory have changed, and so may the ideal split of the cap."""
        if shares.options(self._context.settings, self._catalog, {})[1]:
            self.replan()

    def review(
        self, spec: CampaignSpec, tasks: TaskBatch, then: Callable[[CarouselError | None], None]
    ) -> None:
        """Find whether a campaign could ever finish."""
        files, want = self._catalog.files, Want(0, tasks, np.ones(tasks.count, np.bool_))
        settings, drives = self._context.settings, self._drives()
        ideals = [
            shares.roomy(settings, self._catalog, files.size, with_draining=x)
            for x in (True, False)
        ]
        columns = files.size, files.cartridge, files.position
        demands = [
            Demand([want], *columns, split, drives, replaced=files.replaced)
            for split in sorted(set(map(self._limited, ideals)))
        ]
        small = self.admissions.is_request(tasks)
        if small and all(map(fits_at_once, demands)):  # a job might wait behind the site's plan
            then(None)
            return
        reasons = (refusal(spec.name, demand, files.names.__getitem__) for demand in demands)
        self._context.run(lambda: next(filter(None, reasons), None), then, is_review=True)

    def review_buffer_limit(self, buffer_bytes: int, node_bytes: int | None) -> None:
        """Refuse a buffer in which the running campaigns could not finish, or may not."""
        admission, catalog = self._admission, self._catalog
        most_bytes = max(self._nominal_shares(draining=False, limit_bytes=buffer_bytes))
        most_bytes = most_bytes if node_bytes is None else node_bytes
        running = [it for it in catalog.unfinished.values() if it.reads_tape and has_claims(it)]
        if not (largest_bytes := self._largest_unread_bytes(running)):
            return
        if largest_bytes > most_bytes:
            raise Conflict(
                f"a buffer of {size(buffer_bytes)} leaves each node at most "
                f"{size(most_bytes)}, and a file of {size(largest_bytes)} is still "
                "to be read"
            )
        now_bytes = min(self._context.settings.cap_bytes, catalog.site.buffer_limit_bytes or np.inf)
        # The guard outlasts the last campaign with several inputs a task, until the next plan.
        if all(it.single for it in running) or buffer_bytes >= now_bytes:
            return
        if admission.plan is None:
            raise Conflict(
                "a new leader does not know yet how much buffer the running campaigns need to "
                "finish, since it has not heard every storage node: try again when `carousel "
                "status` shows reads, or suspend those with several inputs a task first"
            )
        need_bytes = admission.guard.need_bytes if admission.guard else admission.promised_bytes
        if need_bytes > buffer_bytes:
            raise Conflict(
                f"the running campaigns need {size(need_bytes)} of buffer to finish, which is more "
                f"than {size(buffer_bytes)}: suspend one of those with several inputs a task first"
            )

    def _largest_unread_bytes(self, campaigns: list[Campaign]) -> int:
        largest_bytes, files = 0, self._catalog.files
        for campaign in campaigns:
            if files.largest_bytes > largest_bytes:
                its = campaign.claimed_inputs()
                unread = ~self._buffer.counted[its]
                largest_bytes = int(files.size[its].max(initial=largest_bytes, where=unread))
        return largest_bytes

    def _nominal_shares(self, *, draining: bool, limit_bytes: int | None = None) -> tuple[int, ...]:
        """What the nodes hold when all are here, with or without those that are draining."""
        split = shares.targets(self._context.settings, self._catalog, with_draining=draining)
        return self._limited(split, limit_bytes)

    def _spare_shares(self) -> tuple[int, ...]:
        """Return the split if all nodes came back into service, unless that is the present one."""
        spare = self._nominal_shares(draining=True, limit_bytes=self._context.settings.cap_bytes)
        return () if sorted(spare) == sorted(self._buffer.shares) else spare

    def _limited(self, split: shares.Shares, limit_bytes: int | None = None) -> tuple[int, ...]:
        if limit_bytes is None:
            limit_bytes = self._catalog.site.buffer_limit_bytes
        held = list(filter(None, split.values()))
        return under_limit(held or [self._context.settings.cap_bytes], limit_bytes)

    def _storage_is_known(self) -> None:
        self._storage_known = True

    def _drives(self) -> int:
        return max(self._visits.drive_count, 1)

    def _count_obstacles(self) -> Obstacles:
        return Obstacles(
            sum([queue.open_tasks for queue in self._queues.swept.values()]),
            sum([queue.open_tasks for queue in self._queues.swept.values() if not queue.single]),
            self._buffer.used_bytes,
            sum([node.away for node in self._context.nodes]) + (not self._copies_known),
            self._admission.joined_bytes(),
        )

    def _obstacles_shrank(self) -> bool:
        """The one rule for trying again: an obstacle has shrunk by a fiftieth, or at all once the
        site is at rest. Bytes come and go while reads go on, so they count only when those stop.
        """
        if self._obstacles is None:
            return False
        now, quiet = self._count_obstacles(), self._admission.quiet
        if not (quiet or (self._admission.frozen and not self._admission.exempt)):
            now = now._replace(used_bytes=self._obstacles.used_bytes)
        if not self._admission.frozen:
            now = now._replace(joined_bytes=self._obstacles.joined_bytes)
        fraction = 1 if quiet else 1 - RETRY_FRACTION
        return any(left < fraction * was for left, was in zip(now, self._obstacles, strict=True))

    def _start(self) -> None:
        queues, admission, files = self._queues, self._admission, self._catalog.files
        active = sorted(
            (queue for queue in queues.swept.values() if queue.open_tasks or queue.held),
            key=_seniority,
        )
        active = [queue for queue in active if not self._only_rides(queue)]
        waiting = self.admissions.waits_for_a_plan() if self._tape_known else []
        waiting.sort(key=lambda queue: -queue.campaign.facts.priority)
        cartridge, position = files.cartridge, files.position
        if detours := self._media.detours:
            cartridge, position = cartridge.copy(), position.copy()
            cartridge[list(detours)], position[list(detours)] = zip(*detours.values(), strict=True)
        # A node keeps its old share until it has shrunk, which one that is away cannot do.
        lent = any(n.away and n.facts.share_bytes > n.target_bytes for n in self._context.nodes)
        aside, stills = copy_snapshot.aside(self._buffer), Stills()
        sharers = admission.sharers_in_the_way()
        demand = Demand(
            wants=[self._want(queue, stills) for queue in active],
            size=files.size,
            cartridge=cartridge,
            position=position,
            shares=self._buffer.shares,
            drives=self._drives(),
            spare_shares=self._spare_shares(),
            on_disk=self._buffer.files(),
            leaving=np.r_[self._unstaged(), aside if lent else aside[:0]],
            closed=admission.closed,
            sharers=[stills.want(queue.campaign, any_held=False) for queue in sharers],
            replaced=(*files.replaced, files.entries(list(detours))),
            past=[self._past(queue) for queue in self._cast() if queue not in active],
            last=self._catalog.site.put_last,
            names=files.cartridge_names,
            promised_bytes=admission.promised_bytes,
        )
        joiners = [self.admissions.want(queue, joining=True) for queue in waiting]
        self.busy, self._stale = True, False
        full_shares = self._nominal_shares(draining=False)
        yielding = self._yielding()
        if self._blockage != admission.blockage():
            self._blockage = None
        halted = self._blockage.halted if self._blockage else None
        unheard = copy_snapshot.unheard_bytes(self._context) * (self._copies_known and not lent)
        self._sick = sick = admission.halted() if unheard else frozenset()
        terms, placed = (
            (full_shares, aside, yielding, halted, unheard, sick),
            admission.begin_plan(joiners),
        )
        additions = Additions(self._context, queues, [], waiting)
        sharing = Sharing(self._context, self._buffer, demand, joiners, self._gap_bytes())
        begun = _Begun(
            admission.drained,
            len(self._answers),
            self._count_obstacles(),
            0 if lent else sum(demand.shares),
            copy_snapshot.unheard(self._context),
            yielding,
        )
        follow = list[Callable[[], None]]()

        def work() -> Proposal:
            proposal = propose(placed(stills.unpacked(demand)), joiners, *terms, admission.prove)
            follow.append(admission.prepare(proposal.plan))
            return sharing.choose(_indexed(proposal, additions))

        planned = partial(self._planned, begun, additions, sharing, lambda: follow[0]())
        self._context.run(work, partial(self._proposed, planned, sharing))

    def _want(self, queue: TaskQueue, stills: Stills) -> Want:
        if queue.id in self.admissions.in_part:
            return self.admissions.want(queue)
        return stills.want(queue.campaign, bool(queue.held))

    def _only_rides(self, queue: TaskQueue) -> bool:
        """Say whether it must be left out of the demand, in which it would change the orders."""
        return queue.id in self.admissions.in_part and not self.admissions.want(queue).open.any()

    def _unstaged(self) -> Ints:
        """Return the files that a proof must count, though they are neither staged nor on order."""
        return np.concatenate([self._buffer.leaving(), self._admission.booked_files()])

    def _cast(self) -> list[TaskQueue]:
        """The campaigns over which the fixed orders were last proven."""
        return [self._queues.all[campaign] for campaign in self._catalog.site.in_fixed_order]

    def _past(self, queue: TaskQueue) -> Want:
        return Want(queue.id, queue.campaign.tasks, np.zeros(queue.campaign.tasks.count, np.bool_))

    def _proposed(
        self, then: Callable[[Proposal, dict[int, int]], None], sharing: Sharing, proposal: Proposal
    ) -> None:
        """If no order fits, find which of the copies that were counted as gone are in the way."""
        plan = proposal.plan
        fits = plan.certified or plan.fallback or sharing.choice.fallback
        if fits or not (returned := self._returned(plan)):
            then(proposal, {})
            return

        def weighed(files: Ints) -> None:
            self._stale |= self._returned(plan) != returned
            then(proposal, {file: returned[file] for file in files.tolist()})

        demand = replace(plan.demand, on_disk=self._buffer.files())
        self._context.run(partial(surplus, demand, np.array(list(returned), np.int32)), weighed)

    def _planned(
        self,
        begun: _Begun,
        additions: Additions,
        sharing: Sharing,
        follow: Callable[[], None],
        proposal: Proposal,
        in_the_way: dict[int, int],
    ) -> None:
        self.busy, self.crowded_out = False, {} if self._stale else proposal.crowded_out
        self.choice, self._obstacles = sharing.choice, None
        self._in_the_way, self._weighed = proposal.in_the_way, begun.yielding
        self.admissions.left_out = proposal.left_out
        lasts = begun.drained and not (self._stale or begun.yielding or begun.unheard or in_the_way)
        paused = any(queue.campaign.facts.paused for queue in self._queues.swept.values())
        self.behind_paused = proposal.left_out if lasts and paused else frozenset()
        self._found_blockers = any(proposal.in_the_way.values())
        admission, plan = self._admission, proposal.plan
        on_disk = np.r_[self._buffer.files(), self._unstaged()]
        counts_on_absent = plan.has_joins and sum(plan.demand.shares) > begun.sure_bytes
        if counts_on_absent:
            on_disk = np.r_[on_disk, copy_snapshot.aside(self._buffer)]
        self._blind = counts_on_absent and begun.unheard
        guard = admission.new_guard(plan.fallback, on_disk) if plan.fallback else None
        if in_the_way:
            for file, number in () if self._stale else in_the_way.items():
                if (copy := self._buffer.by_file.get(file)) and copy.id == number:
                    self._buffer.evict(copy)
            admission.frozen = self._stale = True
            return
        joined = any(w.joined for w in plan.demand.wants if w.campaign in proposal.joiners)
        overtaken = bool(guard and not guard.catch_up(on_disk))
        if guard and proposal.sure_turns:
            guard.confine(proposal.sure_turns)
            counted = np.r_[plan.demand.on_disk, plan.demand.leaving]
            overtaken |= guard.bars_any(on_disk[~np.isin(on_disk, counted, kind="table")])
        elif admission.guard:
            admission.guard.confine(None)
        overtaken |= joined and not (self._still_fits(plan) and self._covers(plan))
        if overtaken and additions.add_tasks:  # so the plan names tasks that the catalog lacks
            admission.frozen = self._stale = True
            return
        follow()
        complete = plan.certified and sharing.settled and not self._blind
        if not overtaken:
            if proposal.joiners:
                additions.let_in()
                self._let_in(proposal.joiners, plan)
            site = self._catalog.site
            if plan.demand.last != site.put_last:
                now = self._context.now
                self._context.record(r.OrdersProven(now, site.in_fixed_order, plan.demand.last))
            # Where no order can be found again, the one in force is still good.
            admission.obey(guard if guard or joined or not plan.has_joins else admission.guard)
            self._move_split(sharing, plan, on_disk)
            if plan.fallback:  # files that are pinned now may be all that rules out a fixed order
                listable = plan.fallback.fixed and self._copies_known
                complete &= listable and copy_snapshot.take(self._context, self._buffer)
            for _ in range(begun.answers):
                self._answers.pop(0)()
        complete &= self._blockage is None or self._blockage != admission.blockage()
        if not complete or self.admissions.waits_for_a_plan():
            self._obstacles = Obstacles(*map(max, begun.obstacles, self._count_obstacles()))
        # Admission stops while the buffer drains, or while a plan that was overtaken is made again.
        admission.apart = proposal.apart
        blind = self._blind and not proposal.sure_turns
        admission.frozen = overtaken or blind or (proposal.drain and not begun.drained)
        self._stale |= overtaken
        admission.reconsider()

    def _move_split(self, sharing: Sharing, plan: Proof, on_disk: Ints) -> None:
        moved, guard = sharing.move(on_disk, self._admission.new_guard)
        if moved:
            self._admission.obey(guard)
            self.replan()
        else:
            sharing.keep(plan)
            if self.admissions.left_out and self._spare_shares() != plan.demand.spare_shares:
                self.replan()  # the split that is now recorded stays, whichever node comes back
            if sharing.settled:  # as things were when the plan was begun
                self.review_split()

    def _returned(self, plan: Proof) -> dict[int, int]:
        returned = copy_snapshot.returned(self._context, self._buffer)
        return {file: number for file, number in returned.items() if plan.is_joined(file)}

    def _still_fits(self, plan: Proof) -> bool:
        shares = self._buffer.shares
        return plan.joins_proven if shares == plan.demand.shares else plan.fits(shares)

    def _covers(self, plan: Proof) -> bool:
        """Whether no task has been retried since: that takes no plan while its campaign waits."""
        joined = [want for want in plan.demand.wants if want.joined]
        now = [self.admissions.want(self._queues.all[want.campaign]).open for want in joined]
        return not any(
            (is_open & ~want.open_among(len(is_open))).any()
            for is_open, want in zip(now, joined, strict=True)
        )

    def _let_in(self, joiners: list[int], plan: Proof) -> None:
        context, wants = self._context, plan.demand.wants
        cast = sorted(want.campaign for want in wants + plan.demand.past if want.joined)
        if cast != self._catalog.site.in_fixed_order:
            context.record(r.OrdersProven(context.now, cast, plan.demand.last))
        for want in wants:
            queue = self._queues.all[want.campaign]
            if queue.id in joiners and self.admissions.waits(queue):
                self.admissions.let_in(queue, want)
        ranks = {want.campaign: _seniority(self._queues.all[want.campaign]) for want in wants}
        first = min(map(ranks.pop, joiners))
        if any(first < rank and not self._queues.all[c].times.samples for c, rank in ranks.items()):
            self.replan()  # a junior has come in first only because it needed no plan


def _indexed(proposal: Proposal, additions: Additions) -> Proposal:
    additions.index(only=proposal.joiners)
    return proposal


def _seniority(queue: TaskQueue) -> tuple[float, int]:
    """A campaign ranks by its submission, or by its return if it has been without claims."""
    facts = queue.campaign.facts
    if len(facts.spans) == facts.settled:
        return facts.declared.at, queue.id
    return facts.spans[-1][0] if facts.settled else np.inf, queue.id
