"""Has any storage node remove the next paths of a removal that has been decided."""

from collections.abc import Callable

from carousel.core.catalog.campaign import Campaign
from carousel.core.catalog.records import RemovalDecided
from carousel.core.context import Context
from carousel.core.outputs.order_runner import Listeners, OrderRunner
from carousel.core.outputs.outlet import Outlet
from carousel.core.outputs.routines import Resume, Routine
from carousel.protocol.delivery import OrderDone, RemoveFiles

ORDER_PATHS = 1_000


class Remover:
    def __init__(
        self,
        context: Context,
        listeners: Listeners,
        outlet_at: Callable[[Campaign, str], Outlet],
        turn: int,
    ) -> None:
        self._context, self._outlet_at = context, outlet_at
        self.runner = OrderRunner(context, listeners, self._stir, turn, self._failed)
        self._waiting: list[Resume] = []
        self._replaced = ""  # as in the answer to the latest order

    def remove(self, campaign: Campaign, removal: RemovalDecided) -> Routine[int]:
        """Give one order, and return how many of the first paths have gone. A failure gives 0."""
        there, answers = removal.destination, list[OrderDone]()
        outlet = self._outlet_at(campaign.root, there.url)
        mounts = self._context.catalog.site.mounts
        what = there.url, outlet.mark, removal.paths[:ORDER_PATHS], outlet.routes(there), mounts
        on_tape, self._replaced = there.until == "on_tape", ""
        self.runner.send(lambda token: RemoveFiles(token, *what, on_tape), answers.append)
        while not self.runner.free:
            yield self._waiting.append
        if self._replaced and campaign.place == outlet.place:
            outlet.get_ready(campaign)
            outlet.learn_mark(self._replaced)
        return answers[0].removed if answers else 0

    def _stir(self) -> None:
        while self._waiting:
            self._waiting.pop()(None)

    def _failed(self, replaced: str) -> None:
        self._replaced = replaced
