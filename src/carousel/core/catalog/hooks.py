"""What is durable about hooks: what each has been told, and the notices that it has yet to take."""

import msgspec

from carousel.core.catalog import records as r
from carousel.protocol.alarms import Alarm
from carousel.protocol.commands import SetHook
from carousel.protocol.people import Notice

HookRecord = r.HookSet | r.HookRemoved | r.NoticesQueued | r.NoticeSent


class Hook(msgspec.Struct):
    spec: SetHook
    ended: set[str] = set()  # campaigns whose present end is no news
    alarms: list[Alarm] = []  # that were raised, and have not been cleared
    queue: list[Notice] = []
    maker: r.HookMaker = "unknown"
    owner: str | None = None

    def has_filter_of(self, spec: SetHook) -> bool:
        return (self.spec.campaign, self.spec.on) == (spec.campaign, spec.on)


class Hooks(msgspec.Struct):
    by_name: dict[str, Hook] = {}

    def apply(self, record: HookRecord) -> None:
        match record:
            case r.HookSet(spec=spec):
                hook = self.by_name.get(spec.name)
                if hook and hook.has_filter_of(spec):
                    hook.spec = spec  # a mended address gets what the wrong one missed
                else:
                    hook = self.by_name[spec.name] = Hook(spec, set(record.ended))
                hook.maker, hook.owner = record.maker, record.owner
            case r.HookRemoved():
                del self.by_name[record.hook]
            case r.NoticesQueued():
                _queue(self.by_name[record.hook], record)
            case r.NoticeSent():
                del self.by_name[record.hook].queue[0]

    def reopened(self, *campaigns: str) -> None:
        """Their next ends are news, however soon they come."""
        for hook in self.by_name.values():
            hook.ended.difference_update(campaigns)


def _queue(hook: Hook, record: r.NoticesQueued) -> None:
    hook.queue += record.notices
    hook.ended.difference_update(record.reopened)
    for notice in record.notices:
        if notice.campaign is not None:
            hook.ended.add(notice.campaign)
        elif notice.alarm and notice.event == "alarm_raised":
            hook.alarms.append(notice.alarm)
        elif notice.alarm:
            hook.alarms = [alarm for alarm in hook.alarms if alarm.key != notice.alarm.key]
