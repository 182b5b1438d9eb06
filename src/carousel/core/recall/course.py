"""A plan in force: its progress, and what may be read and booked under it at this moment."""

import math
from typing import NamedTuple

import numpy as np

from carousel.core.buffer.copies import Buffer
from carousel.core.buffer.store import NO_FILES
from carousel.core.plan.demand import Floats, Ints, distinct
from carousel.core.plan.guard import Guard
from carousel.core.plan.planner import MINOR, NEVER, PLAIN
from carousel.core.plan.progress import DONE, Progress
from carousel.core.recall.budgets import Budgets
from carousel.core.recall.ceiling import CEILING_FRACTION, PAST_FRACTION, SMALL_FRACTION, Ceiling
from carousel.core.recall.filters import Filters
from carousel.core.recall.outlook import Outlook
from carousel.core.recall.overtaking import Overtaking
from carousel.core.recall.routes import RIPE_TOLLS, Router
from carousel.core.recall.starter import Starter
from carousel.core.tasks.queues import TaskQueues
from carousel.protocol.tape import Timing

CHURN_FRACTION = 1 / 32  # of the buffer: the budgets are worked out again after so much movement
RECOUNT_FRACTION = 1 / 4  # and the charges, which are estimated in between, are counted afresh
WHOLE_FRACTION = 0.8  # of the room that is not running or sick: for reading cartridges whole
STAKE_FRACTION = 0.6  # of the same room: past this, stakes are settled before new tasks start
OFTEN = 1 / 4  # if a full buffer idles drives so often, a debt starts its tasks as a visit would
BATCH_FRACTION = 1 / 8  # of the buffer: what may be owed meanwhile
SLACK_FRACTION = 0.1  # of the buffer: reading early leaves this much for the sweep itself
# A file is read early if its bytes times its wait are below a price that falls as the stakes near
# their limit. A larger factor fills the limit, and leaves no room for the sweep's own stakes.
EARLY_FACTOR = 4


class Legacy(NamedTuple):
    """What binds a new plan, until it has weighed things itself."""

    tangled: frozenset[int] = frozenset()  # see Filters
    under_ceiling: frozenset[int] = frozenset()
    left_bytes: float = math.inf  # below that ceiling


class Course:
    def __init__(
        self,
        progress: Progress,
        timing: Timing,
        parts: tuple[Buffer, TaskQueues, Outlook, Budgets],
        legacy: Legacy,
    ) -> None:
        self.progress, self.plan, self._rate = progress, progress.plan, timing.drive_bytes_per_s
        self._buffer, self._queues, self._outlook, self._budgets = parts
        starts = self.plan.starts
        self.starter = Starter(progress, starts, self._queues) if starts else None
        self._overtaking = Overtaking(progress, self._budgets, self._outlook)
        self.guard: Guard | None = None
        self.outgrown = False  # a file that the plan took as read has been lost, and fits no node
        was_on_disk, on_disk = self.plan.demand.on_disk, self._buffer.files()
        self._give_back(progress.among(was_on_disk[~self._buffer.counted[was_on_disk]]))
        progress.strike_all(self._not_struck(on_disk))
        self.survey = self._outlook.survey(progress, timing)
        self.router = Router(progress, self.survey.toll_bytes)
        self._resize()
        # Files that have come without this plan, and files that have been lost, yet to be followed.
        self._come, self._gone = on_disk if starts else NO_FILES, NO_FILES
        self.follow_some()
        self._budgets.recount(progress, on_disk)
        self._budgets.update(progress, np.zeros(len(progress.campaigns)), self._rate, spill=True)
        self.tangled = legacy.tangled & self._budgets.accounts.keys()
        if self.starter and (bound := legacy.under_ceiling & self._budgets.accounts.keys()):
            self.starter.obey(Ceiling(progress, frozenset(bound), legacy.left_bytes))
        self.filters = Filters(progress, self._budgets, self.tangled)
        self.links_outdated = False  # a new plan might free tasks that this one's links hold up
        self._left_at_first = progress.by_campaign(progress.unread_by_kind + progress.owed_by_kind)
        self.spare_stakes_bytes = math.inf  # below their limit; endless until they are weighed
        self._draining: frozenset[int] = frozenset()  # to look at again when their queues run dry
        self.counted_bytes, self._settled = progress.booked_bytes, (-1, -1)
        self._lowest_bytes = math.inf  # of the stakes, since they passed their limit or grew
        self._backfired = False  # they grew under relief, whatever it was reckoned to free
        self._stakes_bytes = self._least_stakes_bytes = self._early_price = 0.0
        self._coming_bytes = 0.0  # what the guard will grant once the started tasks are done
        if starts:
            early = (self.plan.kinds.role == MINOR)[self.plan.lot_kind[self.plan.lot]]
            early &= starts.turn != NEVER
            cartridges = int(np.count_nonzero(progress.left_bytes()))
            self._early_price = EARLY_FACTOR * cartridges / max(int(early.sum()), 1)

    def catch_up(self, files: Ints) -> None:
        """Allow for copies that this plan did not order. `follow_some` tells the starter."""
        files = distinct(self._not_struck(files))
        self.progress.strike_all(files := files[self._buffer.counted[files]])
        if self.starter:
            self._come = np.r_[self._come, files]

    @property
    def legacy(self) -> Legacy:
        if not self.starter:
            return Legacy(self.tangled)
        return Legacy(self.tangled, self.starter.ceiling.campaigns, self.starter.ceiling.left_bytes)

    @property
    def behind(self) -> bool:
        return bool(len(self._come) or len(self._gone))

    def follow_some(self) -> None:
        """Follow a portion of the files that have come or gone."""
        progress, counted, portions = self.progress, self._buffer.counted, self._buffer.portions
        if len(self._gone):
            most = portions.deletes if self.starter else portions.files
            files, self._gone = distinct(progress.among(self._gone[:most])), self._gone[most:]
            files = files[~counted[files] & (progress.state[files] == DONE)]
            self._give_back(files := files[self._buffer.claimed(files)])
            if self.starter:
                self._want_at_once(self.starter, files)
        if len(self._come):
            files, self._come = np.split(self._come, [portions.files])
            files = distinct(progress.among(files[counted[files]]))
            if self.starter:
                tight = self.router.are_tight(self.plan.demand.cartridge[files])
                self.starter.ordered_all(files, tight | (self._outlook.cramp > OFTEN))

    def ordered(self, file: int, *, for_request: bool = False) -> None:
        if not self.progress.has(file):
            return
        if self.starter and self.starter.ceiling.covers(file):
            self.starter.ceiling.count(self.plan.demand.size.item(file))
        self.progress.strike(file)
        if self.starter:
            frugal = self.is_frugal(self.plan.demand.cartridge.item(file))
            self.starter.ordered(file, visited=frugal, for_request=for_request)

    def is_frugal(self, cartridge: int) -> bool:
        """Whether room is too short to leave its files as stakes until the sweep comes by."""
        return self._outlook.cramp > OFTEN or self.router.is_tight(cartridge)

    def lost(self, parts: list[Ints]) -> None:
        """These files may have to be read again, which `follow_some` sees to."""
        self._gone = np.concatenate([self._gone, *parts])

    def _want_at_once(self, starter: Starter, files: Ints) -> None:
        """A task with several inputs has the others on disk, so its lost file is owed."""
        plan, toll_bytes = self.plan, int(RIPE_TOLLS * self.survey.toll_bytes)
        files = files[plan.kinds.role[plan.lot_kind[plan.lot[files]]] != PLAIN]
        starter.gone_all(files)
        for file, size in zip(files.tolist(), plan.demand.size[files].tolist(), strict=True):
            self.progress.owe(file, toll_bytes + size)

    def review(self, drives: int, *, recount: bool) -> None:
        """Work out the allotments again."""
        if recount:
            self._recount()
        elif self._budgets.soft:
            self._budgets.reshare(self.progress)
        self._outlook.review(self.progress, self.survey, drives, self._buffer.room_bytes)

    def stale(self) -> bool:
        churn_bytes = self._queues.churn_bytes + self._budgets.churn_bytes(self.progress)
        drained = not self._draining <= self._queues.waiting.keys()
        return drained or churn_bytes > CHURN_FRACTION * self._buffer.room_bytes

    def refresh(self, inflow: Floats, *, lacks_room: bool) -> bool:
        """Work out the budgets again, and say whether the filters or the reserves have changed."""
        progress, budgets, room_bytes = self.progress, self._budgets, self._buffer.room_bytes
        if abs(progress.booked_bytes - self.counted_bytes) > RECOUNT_FRACTION * room_bytes:
            self._recount()
        self._queues.reset_churn()
        free_bytes, batch_bytes = self._buffer.free_bytes - budgets.owed_bytes, self._batch_bytes
        cramped = lacks_room and self.joined_bytes(free_bytes) < batch_bytes
        self._outlook.note_cramp(cramped, CHURN_FRACTION)
        changed = budgets.update(progress, inflow, self._rate, spill=self.spare_stakes_bytes >= 0)
        self._draining = budgets.soft & self._queues.waiting.keys()
        self._resize()
        if starter := self.starter:
            tangled = frozenset(
                campaign
                for campaign, kept_bytes in starter.barred_bytes.items()
                if campaign in budgets.accounts
                and kept_bytes > budgets.accounts[campaign].soft_limit / 2
            )
            tangled |= self.tangled & {other for _, other in budgets.barring}
            changed, self.tangled = changed or tangled != self.tangled, tangled
        if changed:
            self.filters = Filters(progress, budgets, self.tangled)
        room_changed = budgets.note_passing(progress, self.filters.new_visit)
        if starter:
            if changed:
                starter.filters_changed()
            if self.spare_stakes_bytes == math.inf:  # half-read tasks would pass for stakes
                self.start_due()
            self._weigh_stakes(starter)
            half_bytes = (self.spare_stakes_bytes - self._stakes_bytes) / 2  # up to half the limit
            left_bytes = PAST_FRACTION * room_bytes + starter.ceiling.left_bytes
            small_bytes = min(SMALL_FRACTION * room_bytes, left_bytes)
            self._overtaking.review(starter, room_bytes, max(half_bytes, small_bytes))
            self.links_outdated = any(map(self._stopped_since_the_plan, budgets.held_up))
        if budgets.let_spill(progress, self.filters.new_visit):
            changed |= self.refresh(inflow, lacks_room=lacks_room)
        return changed or room_changed

    def room_bytes(self, campaign: int) -> float:
        return self._budgets.room_bytes(campaign, self.progress)

    def window_bytes(self, campaign: int) -> float:
        account = self._budgets.accounts.get(campaign)
        return account.window if account else 0

    def joined_bytes(self, room_bytes: float) -> float:
        """Of that room, what tasks with several inputs may book, since the guard will grant it."""
        if not self.guard or room_bytes <= 0:
            return room_bytes
        owed_bytes = self._owed_bytes() + self._overtaking.kept_bytes
        headroom_bytes = self.guard.headroom_bytes(owed_bytes + room_bytes) - owed_bytes
        # With nothing owed one task may try its luck, since those near the guard's turn get more.
        return min(
            room_bytes, max(headroom_bytes, 0 if owed_bytes else self.plan.largest_task_bytes)
        )

    @property
    def clogged(self) -> frozenset[int]:
        """The campaigns whose files not even a request may add to the stakes."""
        if not self.starter:
            return frozenset()
        ceiling, past_bytes = self.starter.ceiling, PAST_FRACTION * self._buffer.room_bytes
        return ceiling.campaigns if ceiling.left_bytes <= -past_bytes else frozenset()

    def would_clog(self, file: int) -> bool:
        return bool(self.starter and self.clogged and self.starter.ceiling.covers(file))

    def may_lead(self) -> bool:
        """Whether a drive may come upon new tasks, or those that are due must go first."""
        settling = self.spare_stakes_bytes < 0 and self._owed_bytes() > 0
        return not (self.starter and (self.starter.due or settling))

    def start_due(self) -> None:
        """While stakes are past their limit, the tasks that free them go first. If there are none,
        and none is due or the guard grants little more, tasks go in its order. That adds no early
        stakes, and frees them as it passes.
        """
        starter, guard = self.starter, self.guard
        overtaking = self._overtaking
        if starter and self._budgets.jammed:
            starter.obey(Ceiling(self.progress))
        if starter and guard and (overtaking.batches or overtaking.kept_bytes):
            headroom_bytes = guard.headroom_bytes(math.inf) - self._owed_bytes()
            overtaking.start(starter, self.filters, headroom_bytes, self._coming_bytes)
        if not (starter and (starter.due or self.spare_stakes_bytes < 0)):
            return
        accounts = self._budgets.accounts.items()
        able = [c for c, a in accounts if c not in self.filters.closed and not a.queue.single]
        room_bytes = max(map(self.room_bytes, able), default=0)
        if self.spare_stakes_bytes < 0:
            batch_bytes = self._batch_bytes
            if starter.relief and not self._budgets.jammed:
                most_bytes = min(room_bytes, batch_bytes - self._owed_bytes())
                starter.relieve(self.filters, self.joined_bytes(most_bytes))
                if starter.relief:
                    return
                room_bytes = max(map(self.room_bytes, able), default=0)
            if guard and (not starter.due or guard.headroom_bytes(batch_bytes) < batch_bytes):
                turns, granted_bytes = guard.front(self.plan.fallback)
                owed_bytes = self._owed_bytes()
                rooms = np.minimum(granted_bytes - float(owed_bytes), room_bytes)
                starter.start_turns(turns, self.filters, rooms)
                if self._owed_bytes() > owed_bytes or owed_bytes:
                    return
            room_bytes = min(room_bytes, batch_bytes - self._owed_bytes())
        starter.start_due(self.filters, self.joined_bytes(room_bytes))

    def worth_reading_early(self, file: int, size: int, room_bytes: float) -> bool:
        """Whether to read a minor file in passing, which saves the mount that it would cost."""
        turn = self.plan.starts.turn.item(file) if self.plan.starts else NEVER
        optional_bytes = max(2 * self._stakes_bytes - self._least_stakes_bytes, 0)
        slack_bytes = min(SLACK_FRACTION * self._buffer.room_bytes, optional_bytes)
        if turn == NEVER or size > min(room_bytes - slack_bytes, self.spare_stakes_bytes):
            return False
        return size * abs(turn - self.router.turn) <= self._early_price * self.spare_stakes_bytes

    def stake(self, size: int) -> None:
        """A minor file has been ordered before any task asked for it."""
        self._stakes_bytes += size
        self.spare_stakes_bytes -= size

    def _give_back(self, files: Ints) -> None:
        self.progress.give_back(files)
        allowed_for_bytes = max((self.plan.largest_bytes, *self._buffer.shares))
        self.outgrown |= int(self.plan.demand.size[files].max(initial=0)) > allowed_for_bytes

    def _stopped_since_the_plan(self, campaign: int) -> bool:
        """Whether files have been read for its joined tasks, and now the filters let in no more."""
        progress, kinds = self.progress, self.plan.kinds
        queue, column = self._queues.all[campaign], progress.column[campaign]
        if queue.single or queue.runs or queue.ready:
            return False
        unread = progress.unread_by_kind * kinds.readers[:, column]
        passing = unread @ (self.filters.new_visit & self.router.anything)
        left_bytes = unread.sum() + progress.owed_by_kind @ kinds.readers[:, column]
        return not passing and left_bytes < self._left_at_first[column] - 1 / 2

    @property
    def _batch_bytes(self) -> float:
        return BATCH_FRACTION * self._buffer.room_bytes

    def _resize(self) -> None:
        room_bytes = self._buffer.extent_bytes - self._budgets.tied_bytes
        self.router.resize(WHOLE_FRACTION * room_bytes, self._outlook.drives)

    def _not_struck(self, files: Ints) -> Ints:
        files = files[files < len(self.progress.state)]
        return files[self.progress.state.take(files) > 0]

    def _owed_bytes(self) -> float:
        return float(self.progress.owed_by_kind @ self.filters.debt) if self.progress.debts else 0

    def _recount(self) -> None:
        self._budgets.recount(self.progress)
        self.counted_bytes = self.progress.booked_bytes

    def _weigh_stakes(self, starter: Starter) -> None:
        """Those of stalled campaigns cannot be settled, and count as sick instead."""
        fallback, room_bytes = self.plan.fallback, self._buffer.extent_bytes
        spare_bytes = min(fallback.least_spare_bytes, room_bytes) if fallback else room_bytes
        self._least_stakes_bytes = min(fallback.need_bytes, spare_bytes) if fallback else 0
        self._stakes_bytes = float(starter.stakes_by_kind @ ~self.filters.stalled)
        fraction = STAKE_FRACTION * self._outlook.leeway
        untied_bytes = max(spare_bytes - self._budgets.tied_bytes, 0)
        limit_bytes = self._least_stakes_bytes / 2 + fraction * untied_bytes
        self.spare_stakes_bytes = limit_bytes - self._stakes_bytes
        self._coming_bytes = spare_bytes - self._stakes_bytes - self._budgets.sick_bytes
        seen, batch_bytes = (self.progress.booked_bytes, self._buffer.used_bytes), self._batch_bytes
        moved_bytes = abs(seen[0] - self._settled[0]) + abs(seen[1] - self._settled[1])
        starter.obey(self._ceiling(starter))
        self._judge_relief(starter)
        under_way = bool(starter.relief or starter.due or self.progress.debts)
        if self.spare_stakes_bytes < 0 and moved_bytes > under_way * batch_bytes / 2:
            self._settled = seen
            coming_bytes = self._coming_bytes
            if self.guard:
                coming_bytes = max(coming_bytes, self.guard.headroom_bytes(room_bytes))
            coming_bytes = -math.inf if self._backfired else coming_bytes
            starter.seek_relief(self.filters, self.survey.toll_bytes, coming_bytes, batch_bytes / 2)

    def _judge_relief(self, starter: Starter) -> None:
        """It counts on parts of files, and only whole ones go. So it can add stakes without end,
        and so can doing without it. Whichever lets them grow gives way to the other.
        """
        if self.spare_stakes_bytes >= 0:
            self._lowest_bytes, self._backfired = math.inf, False
            return
        self._lowest_bytes = min(self._lowest_bytes, self._stakes_bytes)
        if self._stakes_bytes > self._lowest_bytes + self._batch_bytes / 2:
            self._backfired, starter.relief = not self._backfired, []
            self._lowest_bytes = self._stakes_bytes

    def _ceiling(self, starter: Starter) -> Ceiling:
        progress, room_bytes = self.progress, self._buffer.extent_bytes
        if self.spare_stakes_bytes >= 0 or not self.guard:
            return Ceiling(progress)
        stakes = progress.by_campaign(starter.stakes_by_kind * ~self.filters.stalled)
        campaigns = frozenset(
            campaign
            for campaign, its_bytes in zip(progress.campaigns, stakes.tolist(), strict=True)
            if its_bytes > SMALL_FRACTION * room_bytes and not self._queues.all[campaign].single
        )
        campaigns -= self._budgets.held_up  # their stakes may stay for good, and would stop them
        most_bytes = min(self.guard.most_early_bytes, room_bytes) - self._budgets.sick_bytes
        return Ceiling(progress, campaigns, CEILING_FRACTION * most_bytes - self._stakes_bytes)
