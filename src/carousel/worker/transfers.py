"""A runner's own transfers. Each is tried once: after any trouble the worker's client takes over,
which knows the state of the nodes, and how long to wait for them.
"""

import contextlib
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

from carousel.errors import CarouselError, Unavailable
from carousel.net.line import Tls
from carousel.protocol.storage import OutputKey
from carousel.protocol.worker import Input
from carousel.storage import batch_streams
from carousel.transfer import members, ranges, wire
from carousel.transfer.call import KEEP_S, Call
from carousel.transfer.pipe import Pipe
from carousel.transfer.survey import Survey
from carousel.worker import footprint
from carousel.worker.orders import Target

SIDE_BY_SIDE_BYTES = 4 << 20  # a larger output goes to its two nodes in a thread each


class Transfers:
    def __init__(self, authority: Path | None, proxy: str | None) -> None:
        self.token = ""
        self._tls, self._proxy = Tls.client(authority) if authority else None, proxy
        self._idle: dict[str, list[tuple[float, Pipe]]] = {}  # by URL

    def hang_up(self) -> None:
        while self._idle:
            for _, pipe in self._idle.popitem()[1]:
                pipe.close()

    def fetch(self, wanted: Input, url: str, path: str) -> int | None:
        """Give the input's adler32, if it has come and is sound."""

        def download(get: wire.GetCopy) -> tuple[wire.Reply, int]:
            with self._calls([(wanted.node, url)]) as (call,):
                return call.download_copy(get, Path(path), wanted.size)

        try:
            if wanted.member:
                with self._calls([(wanted.node, url)]) as (call,):
                    return members.download(
                        call, wanted.copy, wanted.member, wanted.size, Path(path)
                    )
            if len(gets := ranges.of(wanted)) == 1:
                came = [download(gets[0])]
            else:
                with ThreadPoolExecutor(len(gets)) as threads:
                    came = list(threads.map(download, gets))
        except CarouselError:
            return None
        footprint.forget_own_peak(wanted.size)
        reply, adler32 = ranges.joined(came)
        return adler32 if (reply.size, reply.adler32) == (wanted.size, adler32) else None

    def find(self, wanted: Input, url: str) -> wire.Reply | None:
        """Ask where the input lies on its node's disk."""
        with contextlib.suppress(CarouselError), self._calls([(wanted.node, url)]) as (call,):
            return call.ask(wire.FindCopy(wanted.copy))
        return None

    def put(
        self, key: OutputKey, folder: str, output: Survey, targets: list[Target]
    ) -> list[wire.Reply]:
        """Give a reply for each node, as far as the first that fails."""
        size, request, replies = output.size, output.request(key), list[wire.Reply]()
        with contextlib.suppress(CarouselError), self._calls(targets) as calls:
            for call in calls:
                call.tell(request)
            if size > wire.SMALL_BYTES:
                # Both hold room before either gets a byte: a lone copy would keep others waiting.
                for call in calls:
                    call.reply()
                _send_to_each(calls, [Path(folder, file.name) for file in output.files], size)
            for call in calls:
                replies.append(call.reply())
        return replies

    def fetch_many(self, inputs: Sequence[Input], url: str, paths: Sequence[str]) -> list[bool]:
        """Fetch small inputs of one node. Return whether each has come and is sound."""
        with contextlib.suppress(CarouselError), self._calls([(inputs[0].node, url)]) as (call,):
            return list(batch_streams.download(call, inputs, paths))
        return [False] * len(inputs)

    def put_many(
        self, outputs: dict[OutputKey, Survey], targets: list[Target], meanwhile: Callable[[], None]
    ) -> list[wire.Reply]:
        """As `put`, for outputs that have their data. Call `meanwhile` while the nodes write."""
        heads = [wire.PutOutput(key, len(x.data), x.sha256) for key, x in outputs.items()]
        replies = list[wire.Reply]()
        with contextlib.suppress(CarouselError), self._calls(targets) as calls:
            batch_streams.upload(calls, heads, b"".join([x.data for x in outputs.values()]))
            meanwhile()
            for call in calls:
                replies.append(call.reply())
        return replies

    @contextlib.contextmanager
    def _calls(self, targets: Sequence[Target]) -> Iterator[list[Call]]:
        calls: list[Call] = []
        try:
            for target in targets:
                calls.append(Call(self._pipe(*target), self.token))
            yield calls
        except BaseException:
            for call in calls:
                call.pipe.close()
            raise
        for (_, url), call in zip(targets, calls, strict=True):
            self._idle.setdefault(url, []).append((time.monotonic(), call.pipe))

    def _pipe(self, node: str, url: str) -> Pipe:
        with contextlib.suppress(LookupError):
            while True:
                used_at, pipe = self._idle[url].pop()
                if time.monotonic() < used_at + KEEP_S and pipe.line.is_quiet():
                    return pipe
                pipe.close()
        if not (address := urlsplit(url)).hostname:
            raise Unavailable(f"storage node {node} has no known address")
        peer = f"storage node {node}"
        return Pipe.dial_and_wait(address.hostname, address.port or 0, self._tls, peer, self._proxy)


def _send_to_each(calls: list[Call], paths: list[Path], size: int) -> None:
    if size < SIDE_BY_SIDE_BYTES:
        for call in calls:
            call.send_body(paths, size)
        return
    with ThreadPoolExecutor(len(calls)) as threads:
        list(threads.map(lambda call: call.send_body(paths, size), calls))
