"""How fast large outputs leave a cluster on one machine: by `outputs --fetch`, and by delivery.

    python bench/outputs.py /dev/shm/outputs --gb 8 --file-mb 1000 --tls
    python bench/outputs.py /dev/shm/outputs --gb 8 --file-mb 200 --s3     # needs minio

All outputs commit first, while the destination is blocked. Delivery is timed from the first write
there until the catalog has every output as delivered. Every file is then checked, untimed.
"""

import argparse
import contextlib
import hashlib
import os
import shutil
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path.cwd()))  # so that it can time another checkout

from carousel.client import Client
from tests.support.clusters import Shell, write_files

# Fresh bytes that do not compress, at several GB/s.
MAKE = """
import os, sys
left, block = int(sys.argv[1]), os.urandom(1 << 20)
with open(sys.argv[2], "wb") as file:
    while left:
        left -= file.write((os.urandom(16) + block)[:left])
"""


def until(condition: Callable[[], object]) -> float:
    while not condition():
        time.sleep(0.01)
    return time.monotonic()


def sha256(stream) -> str:
    with stream:
        return hashlib.file_digest(stream, "sha256").hexdigest()


def check(client: Client, read: Callable[[str], object]) -> None:
    rows = client.manifest("big", inputs=False).to_pylist()
    with ThreadPoolExecutor(4) as threads:
        found = list(threads.map(lambda row: sha256(read(f"{row['task']}/out")), rows))
    if found != [row["sha256"] for row in rows]:
        sys.exit("an output is wrong")


def measure(args: argparse.Namespace, stack: contextlib.ExitStack) -> dict[str, float]:
    folder, count = args.folder, max(1, round(args.gb * 1_000 / args.file_mb))
    size, shell, server = round(args.file_mb * 1e6), Shell(args.folder), None
    write_files(folder / "raw", count, 100)
    target = folder / "delivered"
    if args.s3:
        from tests.support import s3_servers

        server = s3_servers.Server("minio", folder / "minio")
        os.environ.update(s3_servers.environment(server.port))
    else:
        target.touch()  # no folder can be made here yet
    shell.init("--time-scale", 5_000, "--output-size", 2 * count * size, *["--tls"] * args.tls)
    stack.enter_context(shell.cluster())
    client = stack.enter_context(Client(shell.site))
    client.add_inventory(folder / shell.json("library", "ingest", "raw")["inventory"])
    command = [sys.executable, "-c", MAKE, str(size), "{output}/out"]
    url = "s3://results" if server else str(target)
    destination = {"url": url, "path": "{campaign}/{task}/{file}"}
    shell("submit", shell.campaign("big", command, {"datasets": ["raw"]}, destination=destination))
    until(lambda: time.sleep(0.5) or client.campaign("big").committed == count)

    began = time.monotonic()
    shell("outputs", "big", "--fetch", "fetched")
    seconds = {"fetch": time.monotonic() - began}
    check(client, lambda path: (folder / "fetched" / path).open("rb"))
    if count == 1:  # SHA-256 cannot be shared out among cores, so this is the most for one output
        began = time.monotonic()
        sha256((folder / "fetched/0/out").open("rb"))
        seconds["SHA-256 alone"] = time.monotonic() - began
    shutil.rmtree(folder / "fetched")

    if server:
        bucket = folder / "minio/data/results"
        made_ns = bucket.stat().st_mtime_ns
        with ThreadPoolExecutor(1) as watcher:  # a node may write before `up` has returned
            first_write = watcher.submit(until, lambda: bucket.stat().st_mtime_ns != made_ns)
            stack.enter_context(server.up())
            began = first_write.result()
    else:
        target.unlink()
        began = until(target.is_dir)
    done = until(lambda: time.sleep(0.05) or client.campaign("big").delivered == count)
    seconds["delivery"] = done - began
    if server:
        get = server.client.get_object
        check(client, lambda path: get(Bucket="results", Key=f"big/{path}")["Body"]._raw_stream)
    else:
        check(client, lambda path: (target / "big" / path).open("rb"))
    return {what: count * size / 1e9 / taken for what, taken in seconds.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="made, and removed at the end")
    parser.add_argument("--gb", type=float, default=8)
    parser.add_argument("--file-mb", type=float, default=1_000)
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--s3", action="store_true")
    args = parser.parse_args()
    args.folder.mkdir()
    with contextlib.ExitStack() as stack:
        stack.callback(shutil.rmtree, args.folder)
        rates = measure(args, stack)
    print(", ".join(f"{what} {rate:.3f} GB/s" for what, rate in rates.items()))


if __name__ == "__main__":
    main()
