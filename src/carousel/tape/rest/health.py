"""Tells trouble with one file from trouble with the whole site, which sites report alike.

EOS answers a token that it refuses, and dCache a namespace that is slow, as if each file did not
exist. A library that is down fails each file by itself. So none is blamed while all fail.
"""

import time
from collections import deque
from collections.abc import Callable, Iterable
from itertools import islice
from typing import Literal, NamedTuple

from carousel.tape.rest.client import SiteClient

FAILURES_IN_A_ROW = 10  # with no file served between them: the site is to blame
CONTROLS = 16  # files that are asked about beside one in doubt
MAX_DOUBLINGS = 3  # of the pause between tries, which begins as one poll


class Finding(NamedTuple):
    """`blind`: the site denies files that it must have, so its word on this one is void."""

    verdict: Literal["known", "missing", "blind", "unclear"]
    locality: str | None = None
    detail: str = ""


class Health:
    def __init__(self, client: SiteClient, poll_s: float, changed: Callable[[], None]) -> None:
        self._client, self._poll_s, self._changed = client, poll_s, changed
        self.detail = ""  # of the last failure
        self.probe_at_s = 0.0
        self._failures = self._probes = 0
        self._proven = False  # the site has failed a file that is known to be sound
        self._seen: deque[str] = deque(maxlen=CONTROLS)  # paths that the site has had
        self._denied: set[str] = set()  # while there are none of those

    @property
    def failing(self) -> bool:
        return self._proven or self._failures >= FAILURES_IN_A_ROW

    @property
    def proven(self) -> bool:
        return self._proven

    def pause_s(self, tries: int) -> float:
        return self._poll_s * (1 << min(tries - 1, MAX_DOUBLINGS))

    def seen(self, path: str) -> None:
        self._seen.append(path)

    def served(self) -> None:
        was_failing, self._failures, self._probes = self.failing, 0, 0
        self._proven = False
        if was_failing:
            self._changed()

    def failed(self, detail: str, times: int = 1) -> None:
        was_failing, self.detail = self.failing, detail
        if not self._proven:  # the same few files are tried again and again then
            self._failures += times
        self._note(was_failing)

    def set_proven(self, proven: bool) -> None:
        was_failing, self._proven = self.failing, proven
        if proven and self._failures < FAILURES_IN_A_ROW:
            self._failures = 0
        self._note(was_failing)

    def _note(self, was_failing: bool) -> None:
        if self.failing != was_failing:
            self.probe_at_s = time.monotonic() + self._poll_s
            self._changed()

    def probed(self) -> None:
        """While the site is failing, one file at a time is staged to learn whether it still is."""
        self._probes += 1
        self.probe_at_s = time.monotonic() + self.pause_s(self._probes)

    async def inquire(self, path: str, others: Iterable[str]) -> Finding:
        """Ask about a file and, in the same call, about some that the site has had, or `others`."""
        controls = [p for p in self._seen or islice(others, CONTROLS) if p != path]
        answers = await self._client.locate([path, *controls])
        info = answers[path]
        known = [p for p, answer in answers.items() if answer.locality]
        if not self._seen:
            self._seen.extend(known)
        if info.locality == "LOST":
            return Finding("missing", detail=info.locality)
        if info.locality or not info.error:
            return Finding("known" if info.locality else "unclear", info.locality)
        if known or not self._seen:
            status = (await self._client.head(path)).status
            if known:
                return Finding("missing" if status in (403, 404) else "unclear", detail=info.error)
            if len(self._denied) < FAILURES_IN_A_ROW:
                self._denied.update([path, *controls])
            if status == 404 and len(self._denied) < FAILURES_IN_A_ROW:
                return Finding("missing", detail=info.error)
        detail = (
            f"it denies every file that it is asked about, such as {path} ({info.error}). "
            "Check the token and the url in [tape]"
        )
        self.failed(detail, FAILURES_IN_A_ROW)
        return Finding("blind", detail=detail)
