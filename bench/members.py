"""Members of bundles, from a folder to committed outputs: python -m bench.members [BUNDLES [CAP]]

Each bundle has 1,000 members of 0.5 MB. A function reads 32 members a task, on all cores.
To save memory, the bundles are hard links to eight files. Each is still staged by itself.
"""

import io
import os
import sys
import tarfile
import tempfile
import time
import zlib
from pathlib import Path

from carousel.client import Client
from tests.support.clusters import Shell

MEMBERS, MEMBER_BYTES, PER_TASK, DISTINCT = 1_000, 500_000, 32, 8


def write_bundle(path: Path) -> int:
    """Return the sum of its members' checksums."""
    total = 0
    with tarfile.open(path, "w") as tar:
        for number in range(MEMBERS):
            head, data = tarfile.TarInfo(f"m/{number:05}.nc"), os.urandom(MEMBER_BYTES)
            head.size, total = MEMBER_BYTES, total + zlib.crc32(data)
            tar.addfile(head, io.BytesIO(data))
    return total


def main(folder: Path, bundles: int, cap: str) -> None:
    (folder / "raw").mkdir()
    sums = [write_bundle(folder / f"{number}.tar") for number in range(DISTINCT)]
    for number in range(bundles):
        os.link(folder / f"{number % DISTINCT}.tar", folder / f"raw/{number}.tar")
    total = sum(sums[number % DISTINCT] for number in range(bundles))
    carousel = Shell(folder)
    carousel.init("--archive", "raw", "--cap", cap, "--tls", "--slots", os.cpu_count())
    with carousel.cluster(), Client(carousel.site) as client:
        carousel("inventory", "scan", "raw")
        began = time.monotonic()
        client.index_bundles(["*.tar"])
        print(f"indexed at {bundles * MEMBERS / (time.monotonic() - began):.0f} a second")
        began = time.monotonic()
        mapped = client.map(
            lambda *paths: sum(zlib.crc32(Path(it).read_bytes()) for it in paths),
            members="*.nc",
            files_per_task=PER_TASK,
        )
        client.wait([mapped.name])
        rate = bundles * MEMBERS / (time.monotonic() - began)
        if sum(mapped.results(progress=False)) != total:
            sys.exit("a result is wrong")
    print(f"{rate:.0f} members a second")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name:
        main(Path(name), int(sys.argv[1]) if sys.argv[1:] else 120, (sys.argv[2:] or ["9GB"])[0])
