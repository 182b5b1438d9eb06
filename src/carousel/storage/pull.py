"""A storage node fetches a copy from the tape system itself, with an HTTPS GET or from a mount.

The tape service only gives the order, so no byte passes through it. A plain answer on a kept
connection takes two transfers. For anything else, one thread takes the download as far as its
fsync.
No error names the address of a redirect, which can carry a secret.
"""

import asyncio
import contextlib
import email.utils
import logging
import re
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent import futures
from functools import partial
from http.client import HTTPException, HTTPMessage, HTTPResponse
from pathlib import PurePath
from typing import Any, NamedTuple
from urllib.parse import quote, unquote

from yarl import URL

from carousel.common import streams, waits
from carousel.common.threads import Threads
from carousel.config import CommandsConfig, Site
from carousel.errors import CarouselError, Conflict, Corrupt, Unavailable
from carousel.net import descriptors, open_data, steps
from carousel.net.line import RECORD_BYTES, Broken, Line, Tls, piece
from carousel.net.transfer_pool import TransferPool
from carousel.protocol import patterns
from carousel.protocol.base import NO_CHECKSUM
from carousel.storage import mounted
from carousel.storage.buffer import Buffer
from carousel.storage.entry import Arrival, copy_of
from carousel.storage.intake import IntakeMeter
from carousel.storage.meter import Meter
from carousel.storage.pins import OTHER_SETTINGS, PinBuffer
from carousel.storage.trusts import Trusts
from carousel.transfer import disk, ranges, wire
from carousel.transfer.wire import SourceBroke

log = logging.getLogger(__name__)

CONNECT_S = 30.0
SILENCE_S = 300.0  # a busy pool may queue a download for minutes
KEEP_S = 5.0  # an idle connection is closed after one or two of these
MAX_REDIRECTS = 10
MAX_THREADS = 1_024
DROPPED_S = 5.0  # in which a pull that has begun may yet finish, once nobody waits for it
CLOSE_POLL_S = 0.01
MAX_SKIPPED_BYTES = 1 << 16  # of a redirect's body, to keep its connection
LONGEST_RETRY_AFTER_S = 3_600
WANT_DIGEST = {"Want-Digest": "adler32"}
NO_DIGESTS = 405  # is how an XRootD without checksums answers that header
_REDIRECTS = (301, 302, 303, 307, 308)
_ADLER32 = re.compile(r"(?:^|,)\s*adler32=([0-9a-f]{1,8})\s*(?:,|$)", re.IGNORECASE)
_TELLING_HEADERS = rb"content-length|transfer-encoding|connection|digest|carousel-open-data-key"
_OTHER_HEADERS = rb"(?:(?!%b)[\w-]+:[^\r\n]*\r\n)*" % _TELLING_HEADERS
_PLAIN_HEAD = re.compile(
    rb"HTTP/1\.1 200 [^\r\n]*\r\n%bcontent-length: (\d{1,18})\r\n%b\r\n" % ((_OTHER_HEADERS,) * 2),
    re.IGNORECASE,
)
_NO_HEADERS = HTTPMessage()
_UNSENDABLE = re.compile(r"[^!-~]|%(?![0-9A-Fa-f]{2})")
_BARE_PERCENT = re.compile("%(?![0-9a-fA-F]{2})")

_threads = Threads(MAX_THREADS, "pull")


def retry_after_s(header: str | None) -> float:
    """The seconds that an answer's `Retry-After` asks for."""
    if header and header.isdecimal():
        return min(int(header), LONGEST_RETRY_AFTER_S)
    try:
        left_s = email.utils.parsedate_to_datetime(header or "").timestamp() - time.time()
    except (ValueError, OverflowError):
        return 0
    return min(max(left_s, 0), LONGEST_RETRY_AFTER_S)


def adler32_in(digests: list[str]) -> int:
    """From the values of an answer's `Digest` headers."""
    found = _ADLER32.search(",".join(digests))
    return int(found[1], 16) if found else NO_CHECKSUM


def target_of(url: URL, encoding: str) -> str:
    """Its path and query as they are spelled, since they may be signed, but for what no request
    may have in it. The `encoding` is the one in which a redirect's header was read.
    """
    return _UNSENDABLE.sub(
        lambda found: quote(found[0], encoding=encoding, errors="surrogateescape"), url.raw_path_qs
    )


def redirected(url: URL, location: URL) -> URL:
    """Where a redirect leads. XRootD gives a name's `%` back unquoted, which would name another
    file. All else keeps the site's spelling, since it may be signed.
    """
    target, name = url.join(location), unquote(url.raw_path, "latin-1")
    given = target.raw_path
    is_sound = unquote(given, "latin-1") == name and not _BARE_PERCENT.search(given)
    if not is_sound and unquote(given, "latin-1") == unquote(name, "latin-1"):
        return target.with_path(url.raw_path, encoded=True, keep_query=True)
    return target


def shown(url: URL | str) -> str:
    """The address for an error: without its query, which may be a signature."""
    return str(url).partition("?")[0]


def may_see_token(first: URL, url: URL, token_hosts: Sequence[str]) -> bool:
    """Whether a redirect may take the token there. To leave its origin, it needs TLS."""
    host = (url.host or "").lower()
    trusted = host == first.host or any(patterns.matches(host, it.lower()) for it in token_hosts)
    return url.origin() == first.origin() or (trusted and url.scheme == "https")


def token_hint(first: URL, url: URL, status: int, token_hosts: Sequence[str]) -> str:
    """What to add to the error of a download that ended at this address."""
    if status not in (401, 403) or url.scheme != "https" or may_see_token(first, url, token_hosts):
        return ""
    return f" at {url.host}, which is sent the token only if [tape] token_hosts names it"


class _Answer(HTTPResponse):
    def begin(self) -> None:
        """Spare the standard parser a success that has no header of use here but its length."""
        if not (plain := _PLAIN_HEAD.match(self.fp.peek())):
            return super().begin()
        self.fp.read(plain.end())
        self.status, self.length, self.headers = 200, int(plain[1]), _NO_HEADERS
        self.chunked = self.will_close = False


class _Place(NamedTuple):
    host: str
    port: int
    tls: Tls | None


Done = Callable[[CarouselError | SourceBroke | None], None]


class _Pull:
    """One order, until it is answered."""

    arrival: Arrival  # of a download
    download: asyncio.Task[None]

    def __init__(self, order: wire.PullCopy, asker: object, done: Done) -> None:
        self.order, self.asker, self.done = order, asker, done
        self.is_stopped = self.is_writing = False
        self.line: Line | None = None  # that its thread is using
        self.task: asyncio.Task[None] | None = None  # that reads it from a mount
        self.part = range(order.size)  # what it asks for itself
        self.others: list[_Pull] = []  # that ask for the later ranges

    @property
    def wanted_status(self) -> int:
        return 200 if len(self.part) == self.order.size else 206

    def split(self) -> None:
        """Leave the later ranges of a large file to others, if its checksum will prove them."""
        if self.order.has_ranges and self.order.adler32 != NO_CHECKSUM:
            self.part, *later = ranges.cut(self.order.size)
            for part in later:
                self.others.append(other := _Pull(self.order, self.asker, self.done))
                other.part = part


class Puller:
    def __init__(
        self, buffer: Buffer, meter: Meter, transfer_pool: TransferPool, site: Site
    ) -> None:
        self._buffer, self._meter, self._transfer_pool = buffer, meter, transfer_pool
        self._loop = asyncio.get_running_loop()
        tapes, self._own = site.cluster.libraries.values(), site.own_paths
        self._roots = [tape.root for tape in tapes if isinstance(tape, CommandsConfig)]
        for threads in (_threads, *map(mounted.threads_of, self._roots)):
            threads.started()
        self.trusts = Trusts()
        self._pulls: set[_Pull] = set()
        self._intake = IntakeMeter(buffer.send)
        self._lock = threading.Lock()  # guards the idle lines, and each pull's line and flags
        self._idle: dict[_Place, list[tuple[float, Line]]] = {}
        self._sweeping = self._loop.call_later(KEEP_S, self._sweep)

    @property
    def busy(self) -> bool:
        return bool(self._pulls)

    async def close(self) -> None:
        """Stop all pulls, and outlast those that write."""
        self._sweeping.cancel()
        for pull in list(self._pulls):
            self._stop(pull)
        while self._pulls:
            await asyncio.sleep(CLOSE_POLL_S)
        self._hang_up(before_s=float("inf"))

    def pull(self, order: wire.PullCopy, asker: object, done: Done) -> None:
        """Begin to fetch a copy. Raises NotFound for an unknown trust, and the buffer's refusal."""
        pull = _Pull(order, asker, done)
        if order.url.startswith(mounted.SCHEME):
            path = order.url.removeprefix(mounted.SCHEME)
            pull.task = self._loop.create_task(self._read_mounted(order, path))
            pull.task.add_done_callback(
                lambda task: self._end(pull, _stopped() if task.cancelled() else task.exception())
            )
        elif isinstance(self._buffer, PinBuffer):
            raise Conflict(OTHER_SETTINGS)
        else:
            tls, stop = self.trusts.get(order.trust), partial(self._stop, pull)
            if not (arrival := self._buffer.expect(copy_of(order), stop)):
                return done(None)
            pull.arrival = arrival
            pull.split()
            pull.download = self._loop.create_task(self._begin(pull, tls))
        self._pulls.add(pull)
        self._intake.begin(pull, order.size)

    def drop(self, copy: int, asker: object) -> None:
        self._drop([p for p in self._pulls if p.asker is asker and p.order.copy == copy])

    def drop_all(self, asker: object) -> None:
        self._drop([pull for pull in self._pulls if pull.asker is asker])

    def _drop(self, pulls: list[_Pull]) -> None:
        for pull in pulls:
            if pull.is_writing or pull.task:
                self._loop.call_later(DROPPED_S, self._stop, pull)
            else:
                self._stop(pull)

    def _stop(self, pull: _Pull) -> None:
        """One that has not begun to write never will, and so is not waited for."""
        self._shut([pull, *pull.others])
        if pull.task:
            pull.task.cancel()
        elif not pull.is_writing:
            self._end(pull, _stopped())

    def _shut(self, pulls: list[_Pull]) -> None:
        with self._lock:
            for pull in pulls:
                pull.is_stopped = True
                if pull.line:
                    pull.line.shut()

    def _end(self, pull: _Pull, error: BaseException | None) -> None:
        if pull not in self._pulls:
            return
        self._pulls.remove(pull)
        if not pull.task:
            error = self._buffer.arrived(pull.arrival) or error
        self._intake.end(pull, 0 if error else pull.order.size)
        if isinstance(error, OSError):
            error = disk.failure(error)
        if not isinstance(error, CarouselError | SourceBroke | None):
            log.error("a pull has failed", exc_info=error)
            error = Unavailable("the storage node has failed to fetch it: see its log")
        pull.done(error)

    async def _begin(self, pull: _Pull, tls: Tls) -> None:
        try:
            if await self._download_plainly(pull, tls):
                self._end(pull, None)
            else:
                _threads.submit(self._run, pull, tls)
        except Exception as error:
            self._let_go(pull)
            self._end(pull, error)

    async def _download_plainly(self, pull: _Pull, tls: Tls) -> bool:
        """Return False if a thread has to go on. If the pull then has a line, so has its answer."""
        order = pull.order
        try:
            url = URL(order.url, encoded=True)
            place, request = _place_of(url, tls), _request(url, order.headers)
        except ValueError:
            return False
        if pull.is_stopped or pull.others or order.adler32 == NO_CHECKSUM:
            return False
        if not (place and (line := self._kept_line(place))):
            return False
        pull.line, space = line, memoryview(bytearray(RECORD_BYTES))
        asked = await self._transfer_pool.run(line, steps.send(request), steps.read(space))
        if asked.error or pull.is_stopped:
            self._let_go(pull)
            return False
        head = _PLAIN_HEAD.match(start := space[: asked.size].tobytes())
        if not (head and int(head[1]) == order.size >= len(start) - head.end()):
            line.unread(start)
            return False
        pull.is_writing = True
        try:
            with self._meter.counting(line.connection):
                await pull.arrival.pour(
                    self._transfer_pool, line, start[head.end() :], order.adler32
                )
        except Broken:
            raise _broke_off(order) from None
        self._put_away(pull, place, True)
        return True

    def _run(self, pull: _Pull, tls: Tls) -> None:
        try:
            self._download(pull, tls)
        except Exception as error:
            self._let_go(pull)
            if pull.is_writing or not pull.is_stopped:  # or else the loop may have gone
                self._loop.call_soon_threadsafe(self._end, pull, error)
        else:
            self._loop.call_soon_threadsafe(self._end, pull, None)

    def _download(self, pull: _Pull, tls: Tls) -> None:
        order, arrival = pull.order, pull.arrival
        place, line, answer = self._open(pull, tls)
        _check_length(answer, pull)
        adler32 = order.adler32
        if adler32 == NO_CHECKSUM:
            adler32 = adler32_in(answer.headers.get_all("Digest", []))
        with self._lock:
            if pull.is_stopped:
                raise _stopped()
            pull.is_writing = True
        with arrival.begin(adler32, len(pull.part)) as sink:
            with self._later_ranges(pull, tls):
                with self._meter.counting(line.connection):
                    got_bytes = _pour(line, answer, order, sink)
                self._put_away(pull, place, _has_ended(answer))
            arrival.sync(sink)
        arrival.finish(got_bytes, adler32)
        if adler32 == NO_CHECKSUM:
            arrival.sync_name()

    @contextlib.contextmanager
    def _later_ranges(self, pull: _Pull, tls: Tls) -> Iterator[None]:
        """Download them beside the block. However that ends, nothing writes afterwards."""
        works = [partial(self._download_range, other, pull.arrival, tls) for other in pull.others]
        begun = list(map(_threads.submit, works))
        try:
            yield
            for other, work, future in zip(pull.others, works, begun, strict=True):
                # It may be waiting for a thread, with all of them here.
                pull.arrival.join(other.part, work() if future.cancel() else future.result())
        finally:
            self._shut(pull.others)
            futures.wait([future for future in begun if not future.cancel()])

    def _download_range(self, pull: _Pull, arrival: Arrival, tls: Tls) -> int:
        try:
            place, line, answer = self._open(pull, tls)
            _check_length(answer, pull)
            with self._meter.counting(line.connection):
                adler32 = arrival.write_range(pull.part, partial(_pour, line, answer, pull.order))
            self._put_away(pull, place, _has_ended(answer))
            return adler32
        except SourceBroke as error:
            raise SourceBroke(str(error), error.status, admitted=True) from None
        finally:
            self._let_go(pull)

    async def _read_mounted(self, order: wire.PullCopy, path: str) -> None:
        """The node's own settings say where it may read, whatever the order says."""
        if not (self._roots or isinstance(self._buffer, PinBuffer)):
            raise SourceBroke("its cluster.toml has no `root` in [tape]")
        admitted = False

        async def pour(sink: streams.Sink) -> int:
            poured_bytes = 0
            async for part in parts:
                if (poured_bytes := poured_bytes + len(part)) > order.size:
                    raise Corrupt(f"what was read has more than {order.size} bytes")
                await waits.in_thread(partial(sink, part))
            return poured_bytes

        try:
            if isinstance(self._buffer, PinBuffer):
                return await self._buffer.pin(copy_of(order), order.adler32, path)
            root = max(self._roots, key=lambda it: (PurePath(path).is_relative_to(it), len(it)))
            async with mounted.reading(root, path, self._own) as (size_bytes, parts):
                if size_bytes != order.size:
                    raise Corrupt(f"what was read has {size_bytes} bytes, not {order.size}")
                admitted = True
                await self._buffer.receive(copy_of(order), order.adler32, pour)
        except mounted.Unreadable as error:
            if descriptors.are_lacking(error.__cause__):
                raise descriptors.Lacking(f"the storage node cannot open {error}") from None
            raise SourceBroke(str(error), admitted=admitted) from None

    def _open(self, pull: _Pull, tls: Tls) -> tuple[_Place, Line, HTTPResponse]:
        order = pull.order
        digest = WANT_DIGEST if order.adler32 == NO_CHECKSUM else {}
        try:
            url = first = URL(order.url, encoded=True)
            for _ in range(MAX_REDIRECTS):
                if not (place := _place_of(url, tls)):
                    break
                headers = order.headers | digest
                if pull.wanted_status != 200:
                    headers["Range"] = f"bytes={pull.part[0]}-{pull.part[-1]}"
                if not may_see_token(first, url, order.token_hosts):
                    headers.pop("Authorization", None)
                line, answer = self._get(pull, place, _request(url, headers))
                if answer.status == pull.wanted_status:
                    return place, line, answer
                self._put_away(pull, place, _has_ended(answer))
                status = answer.status
                if digest and status == NO_DIGESTS:
                    digest = {}
                    continue
                if status not in _REDIRECTS or "Location" not in answer.headers:
                    hint = token_hint(first, url, status, order.token_hosts)
                    after_s = retry_after_s(answer.headers["Retry-After"])
                    raise SourceBroke(
                        f"GET {shown(order.url)} answered {status}{hint}", status, False, after_s
                    )
                url = redirected(url, URL(answer.headers["Location"], encoded=True))
        except (OSError, HTTPException, ValueError) as error:
            if descriptors.are_lacking(error):  # the node's own fault, and not the source's
                raise
            why = error.strerror or error if isinstance(error, OSError) else type(error).__name__
            raise SourceBroke(f"GET {shown(order.url)} failed at {url.raw_host}: {why}") from None
        raise SourceBroke(f"GET {shown(order.url)} is redirected without end, or not to HTTP")

    def _get(self, pull: _Pull, place: _Place, request: bytes) -> tuple[Line, HTTPResponse]:
        """A kept connection may have been closed just now, so its failure counts for nothing."""
        if line := pull.line or self._kept_line(place):
            with contextlib.suppress(OSError, HTTPException):
                return line, self._ask(pull, line, b"" if pull.line else request)
            self._let_go(pull)
        if pull.is_stopped:
            raise _stopped()
        line = Line.dial(*place, CONNECT_S)
        line.settimeout(SILENCE_S)
        return line, self._ask(pull, line, request)

    def _kept_line(self, place: _Place) -> Line | None:
        with self._lock:
            return idle.pop()[1] if (idle := self._idle.get(place)) else None

    def _ask(self, pull: _Pull, line: Line, request: bytes) -> HTTPResponse:
        with self._lock:
            pull.line = line
            if pull.is_stopped:
                raise _stopped()
        line.sendall(request)
        like_a_socket: Any = line
        answer = _Answer(like_a_socket, method="GET")
        answer.begin()
        if answer.status != pull.wanted_status:
            answer.read(MAX_SKIPPED_BYTES)
        elif key := answer.headers[open_data.KEY_HEADER]:
            line.open_with(bytes.fromhex(key))
        return answer

    def _put_away(self, pull: _Pull, place: _Place, is_fit: bool) -> None:
        with self._lock:
            if pull.line and is_fit and not pull.is_stopped:
                self._idle.setdefault(place, []).append((time.monotonic(), pull.line))
                pull.line = None
        self._let_go(pull)

    def _let_go(self, pull: _Pull) -> None:
        with self._lock:
            line, pull.line = pull.line, None
        if line:
            line.close()

    def _sweep(self) -> None:
        self._hang_up(before_s=time.monotonic() - KEEP_S)
        self._sweeping = self._loop.call_later(KEEP_S, self._sweep)

    def _hang_up(self, before_s: float) -> None:
        with self._lock:
            for idle in self._idle.values():
                while idle and idle[0][0] < before_s:
                    idle.pop(0)[1].close()
            self._idle = {place: idle for place, idle in self._idle.items() if idle}


def _place_of(url: URL, tls: Tls) -> _Place | None:
    if url.scheme not in ("http", "https") or not (url.raw_host and url.port):
        return None
    return _Place(url.raw_host, url.port, tls if url.scheme == "https" else None)


def _check_length(answer: HTTPResponse, pull: _Pull) -> None:
    """Only a whole file may come with no length."""
    if answer.length != len(pull.part) and (answer.length is not None or answer.status != 200):
        raise Corrupt(f"what was read has {answer.length} bytes, not {len(pull.part)}")


def _has_ended(answer: HTTPResponse) -> bool:
    """Say whether its connection can carry another request."""
    return answer.isclosed() and not answer.will_close


def _broke_off(order: wire.PullCopy) -> SourceBroke:
    return SourceBroke(f"GET {shown(order.url)} broke off", admitted=True)


def _stopped() -> Unavailable:
    return Unavailable("the storage node has stopped fetching it")


def _request(url: URL, headers: dict[str, str]) -> bytes:
    lines = [f"GET {target_of(url, 'latin-1')} HTTP/1.1", f"Host: {url.host_port_subcomponent}"]
    lines += [f"{name}: {value}" for name, value in headers.items()]
    if not all(line.isprintable() for line in lines):
        raise ValueError
    return "\r\n".join([*lines, "", ""]).encode("latin-1")


def _pour(line: Line, answer: HTTPResponse, order: wire.PullCopy, sink: streams.Sink) -> int:
    """No byte past the space that was set aside gets through."""
    if answer.length:
        try:
            if not line.is_open:
                sink(answer.read1(RECORD_BYTES))  # all that was read ahead with the headers
            line.pour(answer.length, sink)
            line.open_with(b"")
        except Broken:
            raise _broke_off(order) from None
        answer.close()
        return order.size
    size_bytes = 0
    with piece() as space:
        while not answer.isclosed():
            try:
                count = answer.readinto(space)
            except (OSError, HTTPException, ValueError):
                detail = f"GET {shown(order.url)} broke off after {size_bytes:,} bytes"
                raise SourceBroke(detail, admitted=True) from None
            size_bytes += count
            if size_bytes > order.size:
                raise Corrupt(f"what was read has more than {order.size} bytes")
            sink(space[:count])
    return size_bytes
