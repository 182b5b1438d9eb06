"""Has a storage node read a campaign's manifests for a client, who then needs no credentials."""

from collections.abc import Callable
from functools import partial

from carousel.core.context import Context
from carousel.core.outputs.order_runner import Listeners, OrderRunner
from carousel.core.outputs.outlet import Outlet
from carousel.errors import Unavailable
from carousel.protocol.commands import Outcome
from carousel.protocol.delivery import ManifestPage, OrderDone, ReadManifests

TRIES = 3


class Reading:
    """One request. It is answered once its page has been handed over, or has failed."""

    def __init__(
        self,
        context: Context,
        listeners: Listeners,
        outlet: Outlet,
        request: int,
        since: int,
        take: Callable[[ManifestPage], None],
        stir: Callable[["Reading"], None],
    ) -> None:
        self._context, self._outlet, self._request = context, outlet, request
        self._since, self._take = since, take
        self.runner = OrderRunner(context, listeners, partial(stir, self), request)
        self._tries, self.ended = 0, False

    def advance(self) -> None:
        if self.ended or not self.runner.free:
            return
        outlet, since = self._outlet, self._since
        if since >= outlet.root.facts.manifests.get(outlet.place, 0) and not outlet.unread:
            self._read(OrderDone(0))
        elif self._tries == TRIES:
            cause = self.runner.outage or "no storage node answers"
            self._answer(Unavailable(f"the manifests at {outlet.url} cannot be read ({cause})"))
        else:
            self._tries += 1
            order = partial(ReadManifests, url=outlet.url, mark=outlet.mark, after=since)
            folder = outlet.root.manifest_folder
            self.runner.send(partial(order, folder=folder, whole=True), self._read)

    def _read(self, answer: OrderDone) -> None:
        self._take(ManifestPage(answer.through or self._since, answer.entries))
        self._answer(Outcome(changed=False, message=""))

    def _answer(self, answer: Outcome | Unavailable) -> None:
        self.ended = True
        self._context.ready.replies.append((self._request, answer))
