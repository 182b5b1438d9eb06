"""Checks that a campaign's folders are still those that it delivered to, before a last copy goes.

An output may leave the nodes weeks after its delivery: once a step has read it, or by a delete. If
its folder has been replaced meanwhile, and no work has led there, nothing else would tell.
A share with no mark cannot be told from its replacement. Once that is seen to be gone, its outputs
are owed again.
"""

from collections.abc import Callable
from functools import partial

from carousel.core.catalog.campaign import Campaign
from carousel.core.context import Context, Heard
from carousel.core.outputs.order_runner import Listeners, OrderRunner
from carousel.core.outputs.outlet import Outlet
from carousel.core.outputs.redirect import doubt_deliveries
from carousel.protocol.delivery import OpenDestination, OrderDone, Target
from carousel.protocol.location import is_folder, place_of


class Lookout:
    def __init__(
        self,
        context: Context,
        listeners: Listeners,
        campaign: Campaign,
        outlet: Outlet,
        stir: Callable[["Lookout"], None],
    ) -> None:
        self._context = context
        self._campaign, self._outlet, self._stir = campaign, outlet, partial(stir, self)
        self.runner = OrderRunner(context, listeners, self._stir, campaign.id, self._failed)
        self._waiting: list[Heard] = []  # for the next look
        self._hearing: list[Heard] = []  # of the look that is under way
        self._unseen: list[Target] = []  # by that look

    @property
    def idle(self) -> bool:
        return self.runner.free and not (self._waiting or self._hearing)

    @property
    def outage(self) -> str:
        """Give the cause of the last failure, while somebody waits for another look."""
        return self.runner.outage if self._waiting or self._hearing else ""

    def folders(self) -> list[Target]:
        """Give those that have marks, or have got outputs without one."""
        campaign, facts = self._campaign, self._campaign.facts
        has_some = facts.delivered and not facts.destination_untried
        own = [Target(self._outlet.url, facts.folder_mark, False)]
        routes = self._outlet.routes(campaign.destinations[-1])
        opened = [
            it for it in routes if it.mark or place_of(it.url) in campaign.root.facts.earlier_marks
        ]
        return [
            it for it in own * bool(facts.folder_mark or has_some) + opened if is_folder(it.url)
        ]

    def look(self, then: Heard) -> None:
        self._waiting.append(then)
        self._stir()

    def close(self) -> None:
        self._hearing, self._waiting = self._hearing + self._waiting, []
        self._end("its destination has just changed")

    def advance(self) -> None:
        if not self.runner.free:
            return
        if self._waiting and not self._hearing:
            self._hearing, self._waiting, self._unseen = self._waiting, [], self.folders()
        if self._unseen:
            url, mark = self._unseen[-1].url, self._unseen[-1].mark
            then = partial(self._seen, url)
            below = self._campaign.facts.mounts_below
            self.runner.send(lambda n: OpenDestination(n, url, mark, False, below=below), then)
        elif self._hearing:
            self._end("")

    def _seen(self, url: str, answer: OrderDone) -> None:
        if self._hearing:
            self._unseen.pop()
            self._outlet.note_replacement(place_of(url), answer.mark)

    def _failed(self, _: str) -> None:
        if self.runner.bare and self._hearing:
            context = self._context
            for record in doubt_deliveries(context.now, context.catalog, self._campaign):
                context.record(record)
        self._end(self.runner.outage or "no storage node answers")

    def _end(self, trouble: str) -> None:
        hearing, self._hearing, self._unseen = self._hearing, [], []
        for then in hearing:
            then(trouble)
        self._stir()
