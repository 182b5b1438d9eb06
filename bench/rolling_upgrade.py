"""The longest gap in commits while a later release is rolled out: python -m bench.rolling_upgrade

Three coordinators, three storage nodes and a tape service are restarted one at a time, with TLS,
while 16 slots run tasks of 0.2 s.
"""

import tempfile
import time
from pathlib import Path

import numpy as np

from carousel.client import Client
from tests.support import later_release
from tests.support.clusters import Shell, write_files

FILES, SLOTS, REST_S = 12_000, 16, 3
SCRIPT = "sleep 0.2; cp {input} {output}/out"


def main(folder: Path) -> None:
    carousel, later = Shell(folder), later_release.build(folder / "later")
    write_files(folder / "raw", FILES, 20_000)
    carousel.init("--archive", "raw", "--cap", "10MB", "--tls", "--slots", SLOTS)
    with carousel.cluster() as local, Client(carousel.site) as client:
        carousel("inventory", "scan", "raw")
        carousel("submit", carousel.campaign("reco", ["sh", "-c", SCRIPT], {"files": ["*"]}))
        time.sleep(REST_S)
        spans, began = {}, time.time()
        for name in later_release.roll(carousel, local, later):
            time.sleep(REST_S)
            spans[name] = began, (began := time.time())
        carousel("upgrade", "finish", "--yes")
        time.sleep(REST_S)
        row, manifest = client.campaign("reco"), client.manifest("reco", part="committed")
    times = np.sort(manifest["committed_at"].to_numpy())
    gaps, ends = np.diff(times), times[1:]
    for name, (start, end) in spans.items():
        print(f"{name}: {gaps[(ends >= start) & (ends < end)].max():.2f} s")
    print(f"{row.committed} of {row.tasks} committed, {row.failures} failures")
    print(f"longest gap {gaps.max():.2f} s")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        main(Path(name))
