"""One folder of many small files as a task's input: python -m bench.folders [FILES [BYTES]]

It prints when each stage ended, the longest wait for the leader in it, and the time of `cp -r`.
"""

import os
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from carousel.client import Client
from tests.support.clusters import Shell

SUM = "find . -type f | sort | xargs cat | cksum"
POLL_S = 0.02


def main(folder: Path, files: int = 100_000, size: int = 4_096) -> None:
    store = folder / "raw/sim/run.zarr"
    for number in range(files):
        (path := store / f"tas/c/{number // 100}/{number % 100}").parent.mkdir(0o777, True, True)
        path.write_bytes(os.urandom(size))
    wanted, began = subprocess.check_output(SUM, shell=True, cwd=store), time.time()
    subprocess.run(["cp", "-r", store, folder / "copy"], check=True)
    print(f"cp -r: {time.time() - began:.2f} s")
    carousel = Shell(folder)
    carousel.init("--archive", "raw", "--cap", "9GB", "--tls", "--slots", 2)
    script = f"date +%s.%N >{{output}}/at; cd {{input}}; {SUM} >{{output}}/sum"
    waits: list[tuple[float, float]] = []
    with carousel.cluster(), Client(carousel.site) as client:
        carousel("inventory", "scan", "raw")
        ends, done = {"begun": time.time()}, threading.Event()

        def poll() -> None:
            while not done.wait(POLL_S):
                asked = time.time()
                if client.campaign("all").running:
                    ends.setdefault("staged", time.time())
                waits.append((asked, time.time() - asked))

        client.submit({"name": "all", "script": script, "inputs": {"folders": "/sim/*.zarr"}})
        ends["submitted"] = time.time()
        (poller := threading.Thread(target=poll)).start()
        try:
            client.wait(["all"])
            ends["committed"] = time.time()
            while client.status().buffer.files:
                time.sleep(POLL_S)
            ends["released"] = time.time()
        finally:
            done.set()
            poller.join()
        client.fetch("all", folder / "got", "{file}")
    if (folder / "got/sum").read_bytes() != wanted:
        sys.exit("the result is wrong")
    ends["fetched"], last = float((folder / "got/at").read_text()), ends.pop("begun")
    for stage, at in sorted(ends.items(), key=lambda it: it[1]):
        longest = max((wait for asked, wait in waits if last <= asked < at), default=0)
        print(f"{stage}: {at - last:.2f} s, longest wait {longest:.2f} s")
        last = at


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name:
        main(Path(name), *map(int, sys.argv[1:]))
