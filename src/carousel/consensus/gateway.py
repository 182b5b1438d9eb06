"""The few calls of etcd's JSON gateway that the log needs. They are the same in 3.4 to 3.7."""

import io
import ssl
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager
from typing import Any, TypeVar

import aiohttp
import msgspec

from carousel.errors import Unavailable
from carousel.net import fair_clock, http

T = TypeVar("T")
Json = dict[str, Any]  # msgspec writes bytes in base64, as the gateway wants them

TIMEOUT_S = 2.0


class Pair(msgspec.Struct):
    key: bytes
    value: bytes = b""
    mod_revision: int = 0


class Header(msgspec.Struct):
    member_id: str = ""  # ids are unsigned 64-bit numbers, which the gateway writes as text
    revision: int = 0


class Range(msgspec.Struct):
    header: Header = msgspec.field(default_factory=Header)
    kvs: list[Pair] = []


class _Outcome(msgspec.Struct):
    response_range: Range | None = None


class Reply(msgspec.Struct):
    header: Header
    succeeded: bool = False
    responses: list[_Outcome] = []

    @property
    def pairs(self) -> list[Pair]:
        """Of every `get` in the branch that ran."""
        ranges = (outcome.response_range for outcome in self.responses)
        return [pair for found in ranges if found for pair in found.kvs]


class Member(msgspec.Struct):
    id: str = msgspec.field(name="ID")
    name: str = ""  # empty until an added member has started
    peer_urls: list[str] = msgspec.field(name="peerURLs", default=[])
    is_learner: bool = msgspec.field(name="isLearner", default=False)


class Members(msgspec.Struct):
    members: list[Member] = []
    member: Member | None = None  # the one that was added


class Status(msgspec.Struct):
    header: Header
    leader: str = ""
    database_bytes: int = msgspec.field(name="dbSize", default=0)
    errors: list[str] = []  # with a line for each of the cluster's alarms


class Versions(msgspec.Struct):
    member: str = msgspec.field(name="etcdserver")
    cluster: str = msgspec.field(name="etcdcluster")  # the oldest member's; it never falls


class _Alarms(msgspec.Struct):
    alarms: list[Json] = []


def get(key: bytes, end: bytes = b"") -> Json:
    return {"request_range": {"key": key, "range_end": end}}


def put(key: bytes, value: bytes) -> Json:
    return {"request_put": {"key": key, "value": value}}


def delete(key: bytes, end: bytes = b"") -> Json:
    return {"request_delete_range": {"key": key, "range_end": end}}


def holds(key: bytes, value: bytes) -> Json:
    return {"key": key, "target": "VALUE", "value": value}


def changed_at(key: bytes, revision: int) -> Json:
    """Revision 0 means that the key is absent."""
    return {"key": key, "target": "MOD", "mod_revision": str(revision)}


def connect(context: ssl.SSLContext | bool) -> aiohttp.ClientSession:
    # Given an Accept header, etcd logs on every call that it ignores the certificate's name.
    return aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(ssl=context),
        cookie_jar=aiohttp.DummyCookieJar(),
        skip_auto_headers=("User-Agent", "Accept", "Accept-Encoding"),
        read_bufsize=2**20,
    )


class Gateway:
    """Every failure is Unavailable, after which a write may or may not have happened."""

    def __init__(
        self, session: aiohttp.ClientSession, url: str, context: ssl.SSLContext | bool = True
    ) -> None:
        """`context` is the session's, for `twin`."""
        self._session, self._url, self._context = session, url, context

    @asynccontextmanager
    async def twin(self) -> AsyncIterator["Gateway"]:
        """Yield a gateway to the same member, for another thread's loop."""
        async with connect(self._context) as session:
            yield Gateway(session, self._url, self._context)

    async def txn(
        self,
        compare: Sequence[Json],
        success: Sequence[Json],
        failure: Sequence[Json] = (),
        timeout_s: float = TIMEOUT_S,
    ) -> Reply:
        """Linearizable. One that only reads writes nothing to any disk."""
        body = {"compare": compare, "success": success, "failure": failure}
        return await self._call("kv/txn", body, Reply, timeout_s)

    async def peek(self, key: bytes) -> Range:
        """What this member has applied. It is the one read that a learner serves."""
        return await self._call("kv/range", {"key": key, "serializable": True}, Range)

    async def compact(
        self, revision: int, timeout_s: float = TIMEOUT_S, physical: bool = False
    ) -> None:
        """If `physical`, it returns only once this member has dropped the old values."""
        body = {"revision": str(revision), "physical": physical}
        await self._call("kv/compaction", body, dict, timeout_s)

    async def defragment(self, timeout_s: float) -> None:
        await self._call("maintenance/defragment", {}, dict, timeout_s)

    async def disarm(self, kind: str) -> None:
        """Each member that raised the alarm has one of its own, even if it has since left."""
        for alarm in (await self._call("maintenance/alarm", {"action": "GET"}, _Alarms)).alarms:
            if alarm["alarm"] == kind:
                await self._call("maintenance/alarm", alarm | {"action": "DEACTIVATE"}, dict)

    async def members(self) -> list[Member]:
        return (await self._call("cluster/member/list", {}, Members)).members

    async def add_learner(self, peer_url: str) -> Members:
        body = {"peerURLs": [peer_url], "isLearner": True}
        return await self._call("cluster/member/add", body, Members)

    async def promote(self, member_id: str) -> None:
        await self._call("cluster/member/promote", {"ID": member_id}, dict)

    async def remove(self, member_id: str) -> None:
        await self._call("cluster/member/remove", {"ID": member_id}, dict)

    async def status(self) -> Status:
        return await self._call("maintenance/status", {}, Status)

    async def is_leader(self) -> bool:
        status = await self.status()
        return status.leader == status.header.member_id

    async def move_leader(self, member_id: str) -> None:
        await self._call("maintenance/transfer-leadership", {"targetID": member_id}, dict)

    async def versions(self, timeout_s: float) -> Versions:
        return await self._request("GET", "version", None, Versions, timeout_s)

    async def _call(
        self, path: str, body: Json, answer: type[T], timeout_s: float = TIMEOUT_S
    ) -> T:
        encoded = msgspec.json.encode(body)
        # aiohttp warns of large bodies that are given whole.
        data = (
            encoded if len(encoded) < aiohttp.payload.TOO_LARGE_BYTES_BODY else io.BytesIO(encoded)
        )
        return await self._request("POST", f"v3/{path}", data, answer, timeout_s)

    async def _request(
        self, method: str, path: str, data: object, answer: type[T], timeout_s: float
    ) -> T:
        if self._session.closed:
            raise Unavailable("this coordinator is not running")
        try:
            async with (
                fair_clock.timeout(timeout_s),
                self._session.request(method, f"{self._url}/{path}", data=data) as response,
            ):
                text = await response.read()
        except http.UNREACHABLE as error:
            raise Unavailable(f"etcd: {http.explain(self._url, error)}") from None
        if response.status != 200:
            raise Unavailable(f"etcd at {self._url}: {text.decode(errors='replace').strip()}")
        return msgspec.json.decode(text, type=answer, strict=False)
