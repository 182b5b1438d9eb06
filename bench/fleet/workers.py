"""One machine's worker processes, and what they logged."""

import json
import os
import signal
import socket
import statistics
import subprocess
import sys
from collections import Counter, defaultdict
from datetime import datetime

from bench.fleet.folder import CLUSTER, JOURNAL, WORKERS_LOG, note
from carousel.common import eventlog
from carousel.net.process import LIFELINE


def _command(pool: str, name: str, slots: int) -> list[str]:
    if pool == "stand-in":
        return [sys.executable, "-m", "bench.fleet.standin", name, str(slots)]
    options = {"cluster": CLUSTER, "pool": pool, "name": name, "slots": slots, "journal": JOURNAL}
    return ["carousel", "worker", *(f"--{key}={value}" for key, value in options.items())]


def workers(pool: str, count: int, slots: int) -> None:
    """They leave when this process does, since that closes their standard input."""
    environment = os.environ | {LIFELINE: "1"}
    with WORKERS_LOG.open("ab") as log:
        children = [
            subprocess.Popen(
                _command(pool, f"{socket.gethostname()}-{os.getpid()}-{number}", slots),
                stdin=subprocess.PIPE,
                stderr=log,
                env=environment,
            )
            for number in range(count)
        ]
    print(f"started {len(children)} workers", flush=True)
    signal.pause()


def tally() -> None:
    starts, accepted, waits_s = Counter(), defaultdict(set), defaultdict(list)
    for path in eventlog.files(JOURNAL):
        campaigns, ends = {}, {}
        for batch in eventlog.batches(path):
            for kind, at, attempt, *rest in batch:
                if kind == "start":
                    campaigns[attempt] = rest[0]
                    starts[rest[0]] += 1
                elif kind == "end":
                    ends[attempt] = at
                elif rest[0] == "accepted" and attempt in ends:
                    accepted[campaigns[attempt]].add(attempt)
                    waits_s[campaigns[attempt]].append(at - ends.pop(attempt))
    for campaign, waits in waits_s.items():
        note(
            "tally",
            campaign=campaign,
            starts=starts[campaign],
            accepted=len(accepted[campaign]),
            accepted_sum=sum(accepted[campaign]),
            waits_s=statistics.quantiles(waits * 2, n=1_000, method="inclusive"),
        )
    lines = [json.loads(line) for line in WORKERS_LOG.open() if line.startswith("{")]
    joins = [
        (datetime.fromisoformat(line["at"]).timestamp(), line["node"])
        for line in lines
        if line["message"] == "connected"
    ]
    note("joins", joins=joins)
