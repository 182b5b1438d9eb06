"""Decides what each hook is to be told, by comparing the status with what it has been told.

A notice is durable before it is sent, and leaves its queue only once it has arrived. So a new
leader neither misses one nor makes it a second time.
"""

from collections.abc import Callable, Iterable, Iterator
from functools import partial
from itertools import islice, product
from typing import Any

from msgspec.structs import replace

from carousel.common.units import count
from carousel.core.catalog import records as r
from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.hooks import Hook
from carousel.core.context import Context
from carousel.core.outputs.delivery.owed import only_refills
from carousel.core.people.tokens import Change
from carousel.errors import BadInput, NotFound, TooLarge
from carousel.protocol import commands as c
from carousel.protocol.alarms import CAMPAIGN_KINDS, Alarm, AlarmKey
from carousel.protocol.base import first_id
from carousel.protocol.people import Notice
from carousel.protocol.status import CampaignStatus, Status

MAX_HOOKS = 200  # of the owners together, and as many of the operators
SURE_HOOKS = 10  # that each owner may have, however many the others have
MAX_QUEUED = 200  # for one hook. Past it, the hook later hears how things stand by then
RAISE_AFTER_S = 5  # an alarm that passes sooner is no news
CLEAR_AFTER_S = 10  # and one that is back sooner never left
# A new leader finds most trouble anew, by timers that start with its term. Until the longest of
# them has run, that it sees no such trouble says nothing.
REDISCOVERY_S = 180
RETOLD_S = 3_600  # after a restore, what stood before it has been found again by then
_SEEN_AT_ONCE = ("outputs_lost", "coordinator_missing")

HookCommand = c.SetHook | c.RemoveHook | c.TestHook


class Notices:
    def __init__(self, context: Context, owed: Callable[[Campaign], int]) -> None:
        self._context, self._owed = context, owed
        self.hooks = context.catalog.site.hooks.by_name
        self._standing: dict[AlarmKey, Alarm] = {}
        self._seen_since: dict[AlarmKey, float] = {}  # of those
        self._last_seen: dict[AlarmKey, float] = {}  # in this term, until every hook has cleared it

    def hook(self, name: str) -> Hook:
        if name not in self.hooks:
            raise NotFound(f"no hook is named {name!r}: `carousel notify list` has the names")
        return self.hooks[name]

    def change(self, command: HookCommand, owner: str | None = None) -> Change:
        """Return what an `owner`'s command changes, or else an operator's."""
        now, name = self._context.now, command.name
        match command:
            case c.SetHook():
                return self._set(replace(command, dry_run=False, on=sorted(set(command.on))), owner)
            case c.RemoveHook():
                return f"the hook {name} is gone", [r.HookRemoved(now, name)] * (name in self.hooks)
            case c.TestHook():
                what = f"a test notice is on its way to {name}"
                if any(notice.event == "test" for notice in self.hook(name).queue):
                    return what, []
                notice = self._notice(event="test", text=f"This is a test of the hook {name}")
                return what, [r.NoticesQueued(now, name, [notice])]

    def _set(self, spec: c.SetHook, owner: str | None) -> Change:
        catalog, known = self._context.catalog, self.hooks.get(spec.name)
        if (spec.url is None) == (spec.program is None):
            raise BadInput("a hook is either a webhook's URL or a command")
        if spec.program and not spec.program[0]:
            raise BadInput("the first word of the hook's command is empty")
        maker: r.HookMaker = "operator" if owner is None else "owner"
        alike = sum((hook.maker == "owner") == (maker == "owner") for hook in self.hooks.values())
        own = alike if owner is None else sum(hook.owner == owner for hook in self.hooks.values())
        if not known and alike >= MAX_HOOKS and own >= SURE_HOOKS:
            whose = "" if owner is None else f" for one who has {SURE_HOOKS} of them"
            raise TooLarge(
                f"the {maker}s have {MAX_HOOKS} hooks, which is the limit{whose}: remove one"
            )
        about = "every campaign" if spec.campaign is None else catalog.campaign(spec.campaign).name
        what = f"{spec.name} is told of {' and '.join(spec.on)}, for {about}"
        if known and known.spec == spec and known.maker in (maker, "unknown"):
            return what, []
        # One that is named is told of its end even if it has come already: it may have been quick.
        ended = [
            campaign.name
            for campaign in (catalog.campaigns if spec.campaign is None else ())
            if campaign.sealed
            or all(member.ended and not self._owed(member) for member in _account(campaign))
        ]
        record = r.HookSet(self._context.now, spec, ended, maker, owner)
        if known and not known.has_filter_of(spec):
            return self._refilter(known, record, what)
        return what, [record]

    def _refilter(self, old: Hook, anew: r.HookSet, what: str) -> Change:
        """The hook begins anew, but with those of its waiting notices that it still wants. Of the
        alarms that it has been told of and still wants, it will hear the end.
        """
        spec, ended = anew.spec, set(anew.ended)
        scope, old_scope = self._scope(spec), self._scope(old.spec)
        kept = [notice for notice in old.queue if _wants(spec, scope, notice)]
        if "ends" in old.spec.on and spec.campaign in (None, old.spec.campaign):
            ended = (ended - old_scope if old_scope else set()) | set(old.ended)
        waiting = {notice.campaign for notice in kept if notice.campaign}
        reopened = sorted(waiting - set(old.ended))
        if dropped := len(old.queue) - len(kept):
            what += f"; that leaves out {count(dropped, 'notice')} that waited"
        queued = {notice.alarm.key for notice in kept if notice.alarm}
        told = [a for a in old.alarms if a.key not in queued and _wants_alarm(spec, scope, a)]
        again = [self._raised(self._standing[a.key]) for a in told if a.key in self._standing]
        heard = [self._raised(alarm) for alarm in told if alarm.key not in self._standing]
        return what, [
            replace(anew, ended=sorted(ended - waiting)),
            r.NoticesQueued(self._context.now, spec.name, heard),  # noted as told, and not sent
            *[r.NoticeSent(self._context.now, spec.name) for _ in heard],
            r.NoticesQueued(self._context.now, spec.name, kept + again),
            r.NoticesQueued(self._context.now, spec.name, [], reopened),
        ]

    def of_interest(self, ended: set[str]) -> set[str]:
        """Name some campaigns whose rows `review` needs, since a hook believes otherwise of their
        end than `ended` says.
        """
        names: set[str] = set()
        for hook in self.hooks.values():
            scope = self._scope(hook.spec)
            names.update(islice(hook.ended - ended, MAX_QUEUED))
            if "ends" in hook.spec.on:
                news = (ended if scope is None else scope & ended) - hook.ended
                names.update(islice(news, max(0, MAX_QUEUED - len(hook.queue))))
        return set(islice(names, MAX_QUEUED))

    def followed(self) -> set[AlarmKey]:
        """Return the alarms that `review` must see if they stand: those that a hook has been told
        of, and any about a campaign that a hook names.
        """
        hooks, kinds = self.hooks.values(), CAMPAIGN_KINDS
        named = {name for hook in hooks for name in self._scope(hook.spec) or ()}
        return {*product(kinds, named), *(alarm.key for hook in hooks for alarm in hook.alarms)}

    def review(self, status: Status, unlisted: Iterable[Alarm] = ()) -> None:
        """Call this every second or so, with a status in which redos are folded. Only a hook that
        names their campaign hears of the `unlisted` alarms.
        """
        now, listed = self._context.now, {alarm.key: alarm for alarm in status.alarm_details}
        alarms = listed | {alarm.key: alarm for alarm in unlisted}
        self._standing = alarms
        self._seen_since = {key: self._seen_since.get(key, now) for key in alarms}
        told = {alarm.key for hook in self.hooks.values() for alarm in hook.alarms}
        self._last_seen = {key: at for key, at in self._last_seen.items() if key in told}
        self._last_seen |= dict.fromkeys(alarms, now)
        for name, hook in self.hooks.items():
            scope = self._scope(hook.spec)
            rows = [row for row in status.campaigns if scope is None or row.name in scope]
            ended = hook.ended
            reopened = [row.name for row in rows if row.name in ended and self._reopens(row)]
            news = self._news(
                hook,
                listed if scope is None else alarms,
                [row for row in rows if row.name not in ended],
            )
            notices = list(islice(news, max(0, MAX_QUEUED - len(hook.queue))))
            if notices or reopened:
                self._context.record(r.NoticesQueued(now, name, notices, reopened))

    def sent(self, name: str, notice: Notice) -> None:
        """The hook may have been removed or replaced meanwhile."""
        hook = self.hooks.get(name)
        if hook and hook.queue and hook.queue[0].id == notice.id:
            self._context.record(r.NoticeSent(self._context.now, name))

    def _scope(self, spec: c.SetHook) -> set[str] | None:
        if spec.campaign is None:
            return None
        campaign = self._context.catalog.campaign(spec.campaign)
        return {member.name for member in _account(campaign)}

    def _news(
        self, hook: Hook, alarms: dict[AlarmKey, Alarm], rows: list[CampaignStatus]
    ) -> Iterator[Notice]:
        now, scope, told = self._context.now, self._scope(hook.spec), {a.key for a in hook.alarms}
        for alarm in hook.alarms:
            if alarm.key not in self._standing and now >= self._clear_at(alarm):
                yield self._notice(
                    event="alarm_cleared", text=f"Cleared: {alarm.message}", alarm=alarm
                )
        for key, alarm in alarms.items():
            wanted = _wants_alarm(hook.spec, scope, alarm)
            if wanted and key not in told and now >= self._seen_since[key] + RAISE_AFTER_S:
                yield self._raised(alarm)
        for row in rows if "ends" in hook.spec.on else ():
            if row.ended and not row.seeking:
                ended = partial(self._notice, event="campaign_ended", campaign=row.name)
                yield ended(text=_ending(row), state=row.state, complete=row.ending == "complete")

    def _reopens(self, row: CampaignStatus) -> bool:
        """Tell whether its next end is news."""
        if row.state == "delivering" and row.undelivered:
            return not all(map(only_refills, _account(self._context.catalog.campaign(row.name))))
        return not row.ended

    def _clear_at(self, alarm: Alarm) -> float:
        if alarm.key in self._last_seen:
            return self._last_seen[alarm.key] + CLEAR_AFTER_S
        at_once = alarm.kind in _SEEN_AT_ONCE
        return self._context.started_at + (CLEAR_AFTER_S if at_once else REDISCOVERY_S)

    def _raised(self, alarm: Alarm) -> Notice:
        return self._notice(event="alarm_raised", text=f"ALARM: {alarm.text}", alarm=alarm)

    def _notice(self, **fields: Any) -> Notice:
        """After a restore, nothing tells which alarms and ends were sent since the backup."""
        context, floor = self._context, self._context.catalog.site.restored_floor
        is_restored = floor > 0 and floor >= first_id(context.epoch - 1)
        is_early = context.now < context.started_at + RETOLD_S
        maybe_repeat = is_restored and is_early and fields["event"] != "test"
        return Notice(id=str(context.new_id()), at=context.now, maybe_repeat=maybe_repeat, **fields)


def _wants(spec: c.SetHook, scope: set[str] | None, notice: Notice) -> bool:
    if notice.alarm:
        return _wants_alarm(spec, scope, notice.alarm)
    if notice.campaign:
        return "ends" in spec.on and (scope is None or notice.campaign in scope)
    return True


def _wants_alarm(spec: c.SetHook, scope: set[str] | None, alarm: Alarm) -> bool:
    if "alarms" not in spec.on:
        return False
    if scope is None:
        return alarm.key != ("hook_failing", spec.name)
    return alarm.kind in CAMPAIGN_KINDS and alarm.subject in scope


def _account(campaign: Campaign) -> list[Campaign]:
    """The campaigns whose figures its status includes."""
    return campaign.family if campaign is campaign.root else [campaign]


def _ending(row: CampaignStatus) -> str:
    text = f"{row.name} is {row.state}: {row.committed:,} of {count(row.tasks, 'task')} committed"
    for field in (
        "abandoned",
        "superseded",
        "undelivered",
        "outputs_lost",
        "inputs_missing",
        "outdated",
    ):
        if number := getattr(row, field):
            text += f", {number:,} {field.replace('_', ' ')}"
    return text
