"""A campaign whose row cannot be worked out fails alone, and `status` still shows all others."""

from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple, TypeVar

from carousel.coordinator import subjects, troubles
from carousel.core.catalog import account, set_aside
from carousel.core.catalog.campaign import Campaign, with_all_made_from
from carousel.core.catalog.cold_store import ColdStoreDamaged
from carousel.core.catalog.records import TaskState
from carousel.core.context import Context
from carousel.core.views.census import state_by_phase
from carousel.protocol.alarms import Alarm
from carousel.protocol.status import CampaignStatus, Why

T = TypeVar("T")

TRY_AGAIN_S = 60
_UNKNOWN = (
    "skipped", "ready", "running", "outputs_lost", "outputs_degraded", "buffer_bytes", "tasks_per_s"
)  # fmt: skip


class _Failure(NamedTuple):
    at: float
    message: str


class FailingRows:
    def __init__(self, context: Context) -> None:
        self._context, self._catalog = context, context.catalog
        self._failed: dict[Campaign, _Failure] = {}  # by root

    def around(
        self, work: Callable[[list[int]], T], ids: Iterable[int]
    ) -> tuple[T, list[CampaignStatus]]:
        """Do the work for those of these campaigns that allow it, and give stand-ins for the rest.
        A step's row depends on its parent's, and so fails with it.
        """
        catalog, now, wanted = self._catalog, self._context.now, list(ids)
        self._failed = {k: it for k, it in self._failed.items() if now < it.at + TRY_AGAIN_S}
        while True:
            lacking = {
                member.id: failure.message
                for root, failure in self._failed.items()
                for member in with_all_made_from(root)
            }
            try:
                result = work([number for number in wanted if number not in lacking])
            except ColdStoreDamaged:
                raise
            except Exception as bug:
                root = subjects.of_error(catalog, bug)
                if not root or root.id in lacking:
                    raise
                cause = troubles.report(what := f"the status of {root.name}", bug)
                message = f"{what} cannot be worked out, so only its counts of tasks are known"
                self._failed[root] = _Failure(now, f"{message}: {cause}")
            else:
                left = lacking.keys() & account.with_kin(catalog, wanted) if lacking else ()
                return result, [self._stand_in(n, lacking[n]) for n in sorted(left)]

    def alarms(self) -> Iterator[Alarm]:
        for root, failure in self._failed.items():
            yield Alarm("leader_work_failing", f"the status of {root.name}", failure.message)
            yield from (
                set_aside.alarm(it) for it in with_all_made_from(root) if it.facts.set_aside
            )

    def _stand_in(self, number: int, message: str) -> CampaignStatus:
        """It has only stored figures. It never says that the campaign has ended: `wait` waits."""
        campaign = self._catalog.campaigns[number]
        facts, counts = campaign.facts, campaign.facts.counts
        figures = dict.fromkeys(_UNKNOWN, 0) | {it.name.lower(): counts[it] for it in TaskState}
        return CampaignStatus(
            **figures,  # type: ignore[arg-type]
            name=campaign.name,
            state="held" if campaign.set_aside_by else state_by_phase(campaign),
            why=Why(limit="none", message=message),
            owner=self._catalog.owner_of(campaign),
            priority=facts.priority,
            revision=campaign.revision,
            tasks=campaign.tasks.count,
            failures=facts.failures,
            delivered=0,
            input_bytes=facts.input_bytes,
            committed_input_bytes=facts.committed_input_bytes,
            output_bytes=facts.output_bytes,
            mean_task_s=None,
            submitted_at=facts.declared.at,
            finished_at=None,
            forecast_at=None,
            no_forecast=message,
            deadline=campaign.spec.deadline,
        )
