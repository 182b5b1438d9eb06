"""Asks a site, through the WLCG Tape REST API, whether it has put delivered files on tape."""

import contextlib
import re
import time
import uuid
from typing import TypeVar

import msgspec
from yarl import URL

from carousel.errors import CarouselError, Conflict, Unavailable
from carousel.storage.destinations.dav_client import Answer, DavClient
from carousel.storage.destinations.grid_server import Body, Whereabouts

T = TypeVar("T")

DISCOVERY_PATH = "/.well-known/wlcg-tape-rest-api"
PATHS_AT_ONCE = 200
RECALL_EVERY_S = 3_600
RECALLED_FOR = "PT24H"  # how long a recalled file is to stay on disk
REMEMBERED_PINS = 100_000  # files
_NO_RECALLS = (400, 401, 403, 404, 405, 501)
_DENIED = re.compile(r"permission.denied|not (allowed|permitted|authori[sz]ed)", re.IGNORECASE)


class NotOnTapeYet(CarouselError):
    """An output's files are whole at the site, which has yet to archive them."""

    code = "not_on_tape_yet"


class _Api(msgspec.Struct):
    uri: str
    version: str


class _Discovery(msgspec.Struct):
    endpoints: list[_Api]


class _Accepted(msgspec.Struct, rename="camel"):
    request_id: str


class _Recall(msgspec.Struct):
    state: str | None = None  # EOS has none
    error: str | None = None


class _Progress(msgspec.Struct):
    files: list[_Recall] = []


class Archive:
    def __init__(self, client: DavClient) -> None:
        self._client = client
        self._url: URL | None = None
        self._recalled: dict[str, str] = {}  # requests by path, since the next
        self._recalled_since = time.monotonic()
        self._pins: dict[str, list[str]] = {}  # by path: the requests that are yet to be released

    def locate(self, paths: list[str]) -> list[Whereabouts]:
        """The paths are under the client's endpoint. After a failure the API may have moved."""
        try:
            self._url = url = self._url or self._discover()
            return self._ask(url, paths)
        except Exception:
            self._url = None
            raise

    def recall(self, paths: list[str]) -> bool:
        """Have these files brought to the site's disk. The answer is False if it will not.

        Raises Conflict if it has tried and failed.
        """
        if time.monotonic() > self._recalled_since + RECALL_EVERY_S:
            self._recalled, self._recalled_since = {}, time.monotonic()
        url, recalled = (self._url or self._discover()) / "stage", self._recalled
        requests = sorted({recalled[path] for path in paths if path in recalled})
        errors = [error for request in requests for error in self._errors(url / request)]
        for error in errors:
            if not _DENIED.search(error):  # the API has no code for that, only each site's words
                raise Conflict(f"the site failed to recall a file that must be checked: {error}")
        if errors:
            return False
        new = [path for path in paths if path not in recalled]
        for at in range(0, len(new), PATHS_AT_ONCE):
            some = new[at : at + PATHS_AT_ONCE]
            files = [{"path": self._whole(it), "diskLifetime": RECALLED_FOR} for it in some]
            if (answer := self._post(url, {"files": files})).status in _NO_RECALLS:
                self._rule_out_an_outage(url, answer)
                answer = self._post(url, {"files": files})  # one may just have ended
            if answer.status in _NO_RECALLS:
                return False
            recalled |= dict.fromkeys(some, request := _decode(answer, _Accepted).request_id)
            if len(self._pins) >= REMEMBERED_PINS:  # most are of files that another node checked
                self._pins.clear()
            for path in some:
                self._pins.setdefault(path, []).append(request)
        return True

    def release(self, paths: list[str]) -> None:
        """Unpin those that were recalled. It tries once: a repeat could take another user's pin."""
        for path in paths:
            self._recalled.pop(path, None)
            for request in self._pins.pop(path, ()):
                with contextlib.suppress(CarouselError):
                    url = self._url or self._discover()
                    self._post(url / "release" / request, {"paths": [self._whole(path)]})

    def _rule_out_an_outage(self, stage: URL, refusal: Answer) -> None:
        """Raise if a call that needs no right to stage is refused alike. dCache answers 400 to all
        while its bulk service is down.
        """
        poll = self._client.request("GET", stage / str(uuid.uuid4()))
        if poll.status in (400, 401, 429) or (poll.status >= 500 and poll.status != 501):
            raise Unavailable(
                f"{refusal.request} answered {refusal.status}, and a poll {poll.status}"
            )

    def _errors(self, request: URL) -> list[str]:
        """Give the site's words for each file of this request that it has given up."""
        if (answer := self._client.request("GET", request)).status in _NO_RECALLS:
            return []
        files = _decode(answer, _Progress).files
        failed = (
            it for it in files if it.state in ("FAILED", "CANCELLED") or (it.error and not it.state)
        )
        return [it.error or str(it.state) for it in failed]

    def _post(self, url: URL, sent: object) -> Answer:
        body = Body.of(msgspec.json.encode(sent))
        return self._client.request("POST", url, {"Content-Type": "application/json"}, body)

    def _whole(self, path: str) -> str:
        return _canonical(f"{self._client.root.path}/{path}")

    def _ask(self, url: URL, paths: list[str]) -> list[Whereabouts]:
        whole = list(map(self._whole, paths))
        found: dict[str, Whereabouts] = {}
        for at in range(0, len(whole), PATHS_AT_ONCE):
            answer = self._post(url / "archiveinfo", {"paths": whole[at : at + PATHS_AT_ONCE]})
            found |= {_canonical(it.path): it for it in _decode(answer, list[Whereabouts])}
        return [found.get(path) or Whereabouts(path) for path in whole]

    def _discover(self) -> URL:
        answer = self._client.request("GET", self._client.root.with_path(DISCOVERY_PATH))
        apis = [] if answer.status == 404 else _decode(answer, _Discovery).endpoints
        for api in apis:
            if api.version == "v1" and api.uri.startswith("https://"):
                return URL(api.uri)
        raise Unavailable(
            "the site offers no Tape REST API over HTTPS, so it cannot say what is on tape: "
            "amend with --until written, or for a route with --routes"
        )


def _canonical(path: str) -> str:
    return re.sub("/{2,}", "/", "/" + path)


def _decode(answer: Answer, kind: type[T]) -> T:
    try:
        return msgspec.json.decode(answer.require().body, type=kind)
    except msgspec.DecodeError as error:
        raise Unavailable(f"the answer to {answer.request} makes no sense: {error}") from None
