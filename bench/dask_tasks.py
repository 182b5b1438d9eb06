#!/usr/bin/env python3
"""Dask's rate of no-op tasks, submission included, to set beside coordinators.py.

Needs `pip install distributed`. Dask neither replicates nor fsyncs the state of its tasks.
"""

import argparse
import json
import time

from distributed import Client, wait
from distributed.deploy.subprocess import SubprocessCluster


def identity(number: int) -> int:
    return number


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tasks", type=int, default=100_000)
    parser.add_argument("--workers", type=int, default=8)
    args = parser.parse_args()
    # The scheduler gets a process of its own, so that it shares no interpreter with the client.
    cluster = SubprocessCluster(
        host="127.0.0.1", n_workers=args.workers, threads_per_worker=1, dashboard_address=None
    )
    with cluster, Client(cluster) as client:
        client.wait_for_workers(args.workers)
        began = time.perf_counter()
        futures = client.map(identity, range(args.tasks), pure=False)
        wait(futures)
        seconds = time.perf_counter() - began
        if client.gather(futures) != list(range(args.tasks)):
            raise SystemExit("Dask gave a wrong answer")
    print(json.dumps({"tasks_per_s": round(args.tasks / seconds)}))
