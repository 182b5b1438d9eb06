"""Asks a site, through the WLCG Tape REST API, whether it has put delivered files on tape."""

import re
import time
from typing import TypeVar

import msgspec
from yarl import URL

from carousel.errors import CarouselError, Unavailable
from carousel.storage.export.dav_client import Answer, DavClient
from carousel.storage.export.grid_server import Body, Whereabouts

T = TypeVar("T")

DISCOVERY_PATH = "/.well-known/wlcg-tape-rest-api"
PATHS_AT_ONCE = 200
RECALL_EVERY_S, RECALLED_FOR = (
    3_600,
    "PT24H",
)  # a file is asked for so often, to stay on disk so long
_NO_RECALLS = (403, 404, 405, 501)


class NotOnTapeYet(CarouselError):
    """An output's files are whole at the site, which has yet to archive them."""

    code = "not_on_tape_yet"


class _Api(msgspec.Struct):
    uri: str
    version: str


class _Discovery(msgspec.Struct):
    endpoints: list[_Api]


class Archive:
    def __init__(self, client: DavClient) -> None:
        self._client = client
        self._url: URL | None = None
        self._recalled: set[str] = set()  # paths, since the next
        self._recalled_since = time.monotonic()

    def locate(self, paths: list[str]) -> list[Whereabouts]:
        """The paths are under the client's endpoint. After a failure the API may have moved."""
        try:
            self._url = url = self._url or self._discover()
            return self._ask(url, paths)
        except Exception:
            self._url = None
            raise

    def recall(self, paths: list[str]) -> bool:
        """Have these files brought to the site's disk. The answer is False if it will not."""
        if time.monotonic() > self._recalled_since + RECALL_EVERY_S:
            self._recalled, self._recalled_since = set(), time.monotonic()
        url, new = self._url or self._discover(), sorted(set(paths) - self._recalled)
        for at in range(0, len(new), PATHS_AT_ONCE):
            some = new[at : at + PATHS_AT_ONCE]
            files = [{"path": self._whole(it), "diskLifetime": RECALLED_FOR} for it in some]
            answer = self._post(url / "stage", {"files": files})
            if answer.require(*_NO_RECALLS).status in _NO_RECALLS:
                return False
            self._recalled.update(some)
        return True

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
