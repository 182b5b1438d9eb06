"""Attempts and payloads for tests of the worker, and a data plane that lives in memory."""

import asyncio
import hashlib
import zlib
from collections import Counter
from pathlib import Path

from carousel.errors import NotFound
from carousel.protocol.worker import Attempt, Input, OutputFile, Payload, Receipt, Resources
from carousel.transfer.client import Stored
from carousel.transfer.node_health import NodeHealthMonitor
from carousel.transfer.wire import Reply

MAY_FAIL = "grep:1", "diff:1", "cmp:1"  # which many scripts of the tests need


def payload(*command: str, campaign: int = 0, **fields) -> Payload:
    defaults = {"env": {}, "required_outputs": [], "time_limit_s": None, "resources": Resources()}
    defaults["may_fail"] = list(MAY_FAIL)
    return Payload(campaign, 1, "reco", list(command), **defaults | fields)


def attempt(number: int, *inputs: Input, campaign: int = 0, name: str = "t") -> Attempt:
    return Attempt(number, campaign, number, 1, 0, list(inputs), name)


def alive(pid: int) -> bool:
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except (FileNotFoundError, ProcessLookupError):
        return False


class MemoryStorage:
    def __init__(self) -> None:
        self.copies: dict[int, bytes] = {}
        self.on_short_of_room: list = []
        self.node_health = NodeHealthMonitor(
            lambda node: asyncio.sleep(0), lambda *_: asyncio.sleep(0, False)
        )
        self.fetches: Counter[int] = Counter()
        self.lost_writes = 0  # the worker's disk has zeros for so many of the first fetches
        self.outputs: dict[int, dict[str, bytes]] = {}

    def stage(self, content: bytes, path: str = "/raw/a.dat", shared: bool = False) -> Input:
        copy = len(self.copies)
        self.copies[copy] = content
        return Input(copy, copy, "s1", len(content), shared, path)

    def update(self, directory) -> None:
        self.directory = directory

    def url_of(self, node: str) -> str:
        return ""

    def targets(self) -> list:
        return []

    async def find(self, source: Input) -> Reply:
        return Reply(adler32=zlib.adler32(self.copies[source.copy]))

    async def fetch_to(self, source: Input, path: Path, patience_s: float) -> int:
        if source.copy not in self.copies:
            raise NotFound(f"no copy {source.copy}")
        self.fetches[source.copy] += 1
        data, is_lost = self.copies[source.copy], self.fetches.total() <= self.lost_writes
        path.write_bytes(bytes(len(data)) if is_lost else data)
        return zlib.adler32(data)

    async def store_files(self, key, folder: Path, names, earlier=(), known=None) -> Stored:
        files = self.outputs[key.attempt] = {name: (folder / name).read_bytes() for name in names}
        whole = b"".join(files.values())
        listing = [OutputFile(name, len(data)) for name, data in files.items()]
        return Stored(len(whole), hashlib.sha256(whole).digest(), listing, [Receipt("s1", 1)])
