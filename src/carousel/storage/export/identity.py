"""An endpoint's credentials, for the threads that deliver."""

import asyncio
import ssl
import threading
from collections.abc import Coroutine
from functools import cache
from pathlib import Path
from typing import Any, TypeVar

from msgspec.structs import asdict

from carousel.config import DoorConfig, Endpoint
from carousel.storage.access.credentials import Credentials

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

    def environment(self) -> dict[str, str]:
        return _wait_for(self._credentials.environment())

    def refused(self) -> None:
        _loop().call_soon_threadsafe(self._credentials.refused)


@cache
def _loop() -> asyncio.AbstractEventLoop:
    """Credentials are used in this loop alone, where a `token_command` runs."""
    loop = asyncio.new_event_loop()
    threading.Thread(target=loop.run_forever, name="credentials", daemon=True).start()
    return loop


def _wait_for(work: Coroutine[Any, Any, T]) -> T:
    return asyncio.run_coroutine_threadsafe(work, _loop()).result()
