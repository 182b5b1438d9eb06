"""A core in virtual time whose hooks are recorded."""

from types import SimpleNamespace

from msgspec.structs import fields

from carousel.core.catalog import snapshot
from carousel.core.catalog.bulk import FileBatch
from carousel.core.outbox import Outbox
from carousel.protocol.alarms import Alarm
from carousel.protocol.status import CampaignStatus
from tests.support.core import Harness, inventory


class Watched(Harness):
    def look(self, seconds: int, *alarms: Alarm, seeking=False, **states: str) -> list[str]:
        """The events that were queued, with a status that stays the same for so long."""
        figures = {field.name: 0 for field in fields(CampaignStatus) if field.required}
        figures["seeking"] = seeking
        rows = [
            CampaignStatus(**figures | {"name": name, "state": state, "committed": 1, "tasks": 1})
            for name, state in states.items()
        ]
        before = len(self.queue)
        for _ in range(seconds):
            self.now += 1
            status = SimpleNamespace(alarm_details=alarms, campaigns=rows)
            self.engine.at(self.now).notices.review(status)
        return [notice.event for notice in self.queue[before:]]

    @property
    def queue(self):
        return self.engine.notices.hook("shift").queue

    def successor(self) -> "Watched":
        facts, pages = snapshot.take(self.catalog, whole=True)
        catalog = snapshot.restore(facts, pages.items(), lambda _: FileBatch(inventory(50)))
        return Watched(catalog, self.context.epoch + 1)


def outbox(**options):
    out = []
    box = Outbox(
        store=lambda records: None,
        send=lambda sends: out.extend(message for _, message in sends),
        answer=lambda request, answer: out.append(answer),
        drop=out.append,
        run=out.append,
        **options,
    )
    return box, out
