"""Runs a factory for as long as a production lasts, through outages of either side."""

import logging
import time
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

from carousel.client import Client
from carousel.client.calls import NO_CAMPAIGNS
from carousel.errors import Internal, NotFound, TooFast, Unavailable
from carousel.pilots.batch import LOG
from carousel.pilots.factory import Factory

KEEP_LOGS_S = 7 * 86_400
TIDY_S = 3_600
LOG_END_BYTES = 500

log = logging.getLogger(__name__)


def serve(client: Client, factory: Factory, pool: str, logs: Path, every_s: float) -> NoReturn:
    tidy_at = 0.0
    while True:
        try:
            status = client.status(NO_CAMPAIGNS)
            if not (row := next((it for it in status.pools if it.name == pool), None)):
                raise NotFound(f"the leader has no pool named {pool!r}")
            if not status.settling:  # a new leader has yet to hear from the workers
                factory.step(time.monotonic(), row)
        except (Unavailable, TooFast, Internal, OSError) as outage:
            log.warning("changing nothing for now: %s", outage)
        if time.monotonic() >= tidy_at:
            tidy_at = time.monotonic() + TIDY_S
            remove_old_logs(logs)
        time.sleep(every_s)


def log_end(logs: Path, job: str) -> str:
    path = logs / LOG.format(job)
    try:
        text = path.read_bytes()[-LOG_END_BYTES:].decode(errors="replace").strip()
    except OSError:
        return f"it left no {path}, so the execute nodes may lack that folder"
    return f"{path} ends with: {text}" if text else f"{path} is empty"


def remove_old_logs(logs: Path) -> None:
    for path in (*logs.glob(LOG.format("[0-9]*")), *logs.glob("carousel.[0-9]*.log")):
        with suppress(OSError):
            if path.stat().st_mtime < time.time() - KEEP_LOGS_S:
                path.unlink()
