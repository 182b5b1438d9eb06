"""Asks a site, through the WLCG Tape REST API, whether it has put delivered files on tape."""

import re
from typing import TypeVar

import msgspec
from yarl import URL

from carousel.errors import CarouselError, Unavailable
from carousel.storage.export.dav_client import Answer, DavClient
from carousel.storage.export.grid_server import Body, Whereabouts

T = TypeVar("T")

DISCOVERY_PATH = "/.well-known/wlcg-tape-rest-api"
PATHS_AT_ONCE = 200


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

    def locate(self, paths: list[str]) -> list[Whereabouts]:
        """The paths are under the client's endpoint. After a failure the API may have moved."""
        try:
            self._url = url = self._url or self._discover()
            return self._ask(url, paths)
        except Exception:
            self._url = None
            raise

    def _ask(self, url: URL, paths: list[str]) -> list[Whereabouts]:
        whole = [_canonical(f"{self._client.root.path}/{path}") for path in paths]
        found: dict[str, Whereabouts] = {}
        for at in range(0, len(whole), PATHS_AT_ONCE):
            body = Body.of(msgspec.json.encode({"paths": whole[at : at + PATHS_AT_ONCE]}))
            answer = self._client.request("POST", url, {"Content-Type": "application/json"}, body)
            found |= {_canonical(it.path): it for it in _decode(answer, list[Whereabouts])}
        return [found.get(path) or Whereabouts(path) for path in whole]

    def _discover(self) -> URL:
        answer = self._client.request("GET", self._client.root.with_path(DISCOVERY_PATH))
        apis = [] if answer.status == 404 else _decode(answer, _Discovery).endpoints
        for api in apis:
            if api.version == "v1" and api.uri.startswith("https://"):
                return URL(api.uri) / "archiveinfo"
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
