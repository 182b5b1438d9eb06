"""An endpoint's credentials, for the threads that deliver."""

import asyncio
import ssl
import threading
from collections.abc import Coroutine
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import Any, TypeVar

from aiohttp import web
from msgspec.structs import asdict

from carousel.config import DoorConfig, Endpoint, Site
from carousel.consensus.calls import procedure
from carousel.errors import CarouselError
from carousel.net.renewal import WARNINGS_PATH
from carousel.storage.access.credentials import Credentials
from carousel.storage.xrootd.calls import Login

T = TypeVar("T")

SECTION = "[[endpoint]]"


class Identity:
    """It raises BadInput while a credential is missing or has expired."""

    def __init__(self, endpoint: Endpoint, folder: Path) -> None:
        keys = {k: it for k, it in asdict(endpoint).items() if k in DoorConfig.__struct_fields__}
        door = DoorConfig(staged_bytes=1, **keys)  # nothing is staged through it
        self._credentials = Credentials(door, folder, SECTION)

    def close(self) -> None:
        _wait_for(self._credentials.aclose())

    def for_https(self) -> tuple[dict[str, str], ssl.SSLContext]:
        async def current() -> tuple[dict[str, str], ssl.SSLContext]:
            return await self._credentials.headers(), self._credentials.context()

        return _wait_for(current())

    def for_xrootd(self) -> Login:
        return _wait_for(Login.of(self._credentials))

    def warning(self) -> str | None:
        return self._credentials.warning()

    def refused(self) -> None:
        _loop().call_soon_threadsafe(self._credentials.refused)


def warnings_route(site: Site) -> web.RouteDef:
    """It tells a coordinator which endpoints' certificates on this machine are near their end."""

    def warnings() -> list[str]:
        found = []
        for endpoint in Site(site.folder).cluster.endpoint or ():
            with suppress(CarouselError):  # a delivery reports that
                found.append(Identity(endpoint, site.folder).warning())
        return list(filter(None, found))

    return procedure(WARNINGS_PATH, type(None), lambda _: asyncio.to_thread(warnings))


@cache
def _loop() -> asyncio.AbstractEventLoop:
    """Credentials are used in this loop alone, where a `token_command` runs."""
    loop = asyncio.new_event_loop()
    threading.Thread(target=loop.run_forever, name="credentials", daemon=True).start()
    return loop


def _wait_for(work: Coroutine[Any, Any, T]) -> T:
    return asyncio.run_coroutine_threadsafe(work, _loop()).result()
