"""Writes outputs to a campaign's destination, and believes only what it reads back from there."""

import asyncio
import contextlib
import errno
import hashlib
import os
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from functools import partial
from io import FileIO
from pathlib import Path
from typing import Protocol

from carousel import files, streams
from carousel.errors import CarouselError, Conflict, Corrupt, NotFound, Unavailable
from carousel.protocol import destination
from carousel.protocol.storage import DeliverOutputs, OutputsDelivered, Parcel
from carousel.storage.outputs import Outputs
from carousel.storage.shelf import Output
from carousel.streams import CHUNK_BYTES

PARCELS_AT_ONCE = 4  # of one order
PART_BYTES = 8 << 20  # of a multipart upload, or more if it would take too many
MAX_PARTS = 9_000

# About one path, not about the destination as a whole.
_PATH_ERRORS = (errno.EEXIST, errno.ENOTDIR, errno.EISDIR, errno.ENAMETOOLONG, errno.EILSEQ)


class Place(Protocol):
    """Its calls block. They raise Unavailable or an OSError while the destination is down."""

    def add(self, path: str, size: int, pieces: Iterator[bytes], attempt: int, node: str) -> bool:
        """Write a file whole and durably. False, and nothing changed, if there is one already."""

    def read(self, path: str) -> Iterator[bytes]: ...

    def remove(self, path: str) -> None: ...


class Folder:
    """Not obstore's local store, which never fsyncs: the outputs may be dropped right after."""

    def __init__(self, root: Path, first: bool) -> None:
        if first:
            files.make_folder(root)
        if not root.is_dir():
            raise Unavailable(f"{root} is no longer there")
        self._root = root

    def add(self, path: str, size: int, pieces: Iterator[bytes], attempt: int, node: str) -> bool:
        target = self._root / path
        try:
            folder = self._root
            for name in Path(path).parts[:-1]:
                folder /= name
                folder.mkdir(exist_ok=True)
                files.sync(folder.parent)
            added = not target.exists() and _create(target, pieces, f"{attempt}-{node}")
            files.sync(target)
            files.sync(target.parent)
        except OSError as error:
            if error.errno in _PATH_ERRORS:
                raise Conflict(f"{target}: {error.strerror}") from None
            raise
        return added

    def read(self, path: str) -> Iterator[bytes]:
        target = self._root / path
        if target.is_dir():
            raise Conflict(f"{target} is a folder")
        with FileIO(target) as file:  # so that it comes from the destination, not from our cache
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        return streams.pieces_of(target)

    def remove(self, path: str) -> None:
        (self._root / path).unlink(missing_ok=True)


def _create(target: Path, pieces: Iterator[bytes], tag: str) -> bool:
    """The draft's name repeats, so a retry clears away what a killed node left."""
    draft = target.with_name(f".carousel-{tag}.part")
    draft.unlink(missing_ok=True)
    try:
        with draft.open("xb") as file:
            file.writelines(pieces)
        files.sync(draft)
        os.link(draft, target)  # unlike a rename, it never replaces
    except FileExistsError:
        return False
    finally:
        draft.unlink(missing_ok=True)
    return True


class Bucket:
    """Credentials and the endpoint come from the storage node's environment."""

    def __init__(self, url: str) -> None:
        from obstore.store import from_url

        with _outages():
            self._store = from_url(
                url, retry_config={"max_retries": 2, "retry_timeout": timedelta(seconds=10)}
            )

    def add(self, path: str, size: int, pieces: Iterator[bytes], attempt: int, node: str) -> bool:
        """A multipart upload replaces whatever it finds, so each name is reserved first.

        After an outage the reservation stays for the same attempt, whose upload may yet land.
        """
        reservation = f".carousel-{hashlib.sha256(path.encode()).hexdigest()}.reserved"
        mine = b"%d" % attempt
        with _outages():
            reserved = self._create(reservation, mine)
            if not reserved and bytes(self._store.get(reservation).bytes()) != mine:
                raise Conflict(f"another output is being written to {path}, says {reservation}")
            added = self._upload(path, size, pieces)
            with contextlib.suppress(FileNotFoundError):
                self._store.delete(reservation)
        return added

    def _upload(self, path: str, size: int, pieces: Iterator[bytes]) -> bool:
        with contextlib.suppress(FileNotFoundError):
            self._store.head(path)
            return False
        if size <= PART_BYTES:
            return self._create(path, b"".join(pieces))
        part_bytes = max(PART_BYTES, size // MAX_PARTS)
        self._store.put(path, pieces, chunk_size=part_bytes, max_concurrency=2)
        return True

    def _create(self, path: str, data: bytes) -> bool:
        from obstore.exceptions import AlreadyExistsError

        try:
            self._store.put(path, data, mode="create")
        except AlreadyExistsError:
            return False
        return True

    def read(self, path: str) -> Iterator[bytes]:
        """In ranges, since the library's time limit is for a whole request."""
        with _outages():
            size = self._store.head(path)["size"]
            for start in range(0, size, PART_BYTES):
                end = min(size, start + PART_BYTES)
                yield bytes(self._store.get_range(path, start=start, end=end))

    def remove(self, path: str) -> None:
        with _outages():
            self._store.delete(path)


@contextlib.contextmanager
def _outages() -> Iterator[None]:
    from obstore.exceptions import BaseError

    try:
        yield
    except (BaseError, OSError) as error:
        raise Unavailable(str(error).splitlines()[0]) from None


class Exporter:
    def __init__(self, node: str, outputs: Outputs) -> None:
        self._node, self._outputs = node, outputs
        self._buckets: dict[str, Bucket] = {}
        self._under_way: set[int] = set()
        self._stopping = threading.Event()

    def close(self) -> None:
        self._stopping.set()

    async def deliver(self, order: DeliverOutputs) -> OutputsDelivered:
        """Each order has threads of its own, so a destination that hangs holds up no other."""
        answer = OutputsDelivered(order.token, [])
        threads = ThreadPoolExecutor(PARCELS_AT_ONCE, "export")
        loop = asyncio.get_running_loop()
        # An earlier leader's order may still be at work on some; the next order will get them.
        parcels = [p for p in order.parcels if p.key.attempt not in self._under_way]
        mine = {parcel.key.attempt for parcel in parcels}
        self._under_way |= mine

        async def work(place: Place) -> None:
            while parcels and not answer.outage:
                parcel = parcels.pop()
                try:
                    output = await self._outputs.verify(parcel.key)
                    await loop.run_in_executor(threads, self._send, place, parcel, output)
                    answer.delivered.append(parcel.key.attempt)
                except (NotFound, Corrupt):
                    answer.absent.append(parcel.key.attempt)
                except Conflict as error:
                    answer.refused.append((parcel.key.attempt, str(error)))
                except (CarouselError, OSError) as error:
                    answer.outage = str(error)

        try:
            place = await loop.run_in_executor(threads, self._open, order.url, order.first)
            await asyncio.gather(*(work(place) for _ in range(PARCELS_AT_ONCE)))
        except (CarouselError, OSError) as error:
            answer.outage = str(error)
        finally:
            threads.shutdown(wait=False)
            self._under_way -= mine
        return answer

    def _open(self, url: str, first: bool) -> Place:
        if folder := destination.folder_of(url):
            return Folder(folder, first)
        if url not in self._buckets:
            self._buckets[url] = Bucket(url)
        return self._buckets[url]

    def _send(self, place: Place, parcel: Parcel, output: Output) -> None:
        """A file that is right stays even if a later one is refused: another output with the same
        name and content may have been delivered on the strength of it.
        """
        if output.sha256 != parcel.sha256:
            raise Corrupt(f"the output of attempt {output.attempt} is not the one committed")
        whole, start, added = hashlib.sha256(), 0, []
        for path, size in parcel.files:
            destination.check_path(path)
            pieces = partial(self._pieces, output, start, start + size)
            start += size
            if place.add(path, size, pieces(), output.attempt, self._node):
                added.append(path)
            if _sha256(place.read(path), whole.update) == _sha256(pieces()):
                continue
            if path not in added:
                raise Conflict(f"{path} is there already, with other content")
            place.remove(path)
            raise Unavailable(f"{path} did not read back as it was written")
        if whole.digest() != parcel.sha256:
            for path in added:
                place.remove(path)
            raise Unavailable(f"the output of attempt {output.attempt} changed while it was sent")

    def _pieces(self, output: Output, start: int, end: int) -> Iterator[bytes]:
        if output.data is not None:
            yield output.data[start:end]
            return
        with FileIO(self._outputs.layout.file(output.attempt)) as file:
            for offset in range(start, end, CHUNK_BYTES):
                if self._stopping.is_set():
                    raise Unavailable("the storage node is stopping")
                yield os.pread(file.fileno(), min(CHUNK_BYTES, end - offset), offset)


def _sha256(pieces: Iterator[bytes], *sinks: streams.Sink) -> bytes:
    digest = hashlib.sha256()
    for piece in pieces:
        for sink in (digest.update, *sinks):
            sink(piece)
    return digest.digest()
