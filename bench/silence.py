"""Pause one process of a real cluster, and see how commits go on without it.

Each try is a new cluster with the default timers, two workers, and a campaign of real commands. It
prints the longest time without a commit, the commits in each second from the pause on, and what the
pause cost: files read again, mounts, and attempts that failed.

python bench/silence.py [--target s2|w2|tape] [--nodes 4] [--pause 20] [--times 1] [--tries 3]
"""

import argparse
import os
import subprocess
import tempfile
import time
from pathlib import Path

import msgspec
import numpy as np

from carousel.client import Client
from carousel.config import FILE_NAME, Site
from carousel.net import ports
from carousel.site.local import CAROUSEL, LocalCluster

SLOTS = 12  # of each worker
TASK_S = 0.4
WARM_S = 5
FILES_PER_CARTRIDGE = 50
FILES_BUFFERED = 300


def prepare(folder: Path, files: int, options: argparse.Namespace) -> Site:
    def carousel(*words: object) -> None:
        words = (*CAROUSEL, *words, "--cluster", folder / "cluster")
        subprocess.run(list(map(str, words)), check=True, stdout=subprocess.DEVNULL)

    size = options.file_bytes
    (raw := folder / "raw").mkdir()
    for number in range(files):
        (raw / f"{number:06}").write_bytes(os.urandom(size))
    carousel(
        *("init", f"--port={ports.claim_block().start}", f"--storage={options.nodes}"),
        *(f"--cap={FILES_BUFFERED * size}B", f"--time-scale={options.time_scale}"),
        f"--slots={SLOTS}",
    )
    carousel("library", "ingest", raw, f"--cartridge-size={FILES_PER_CARTRIDGE * size}B")
    path = folder / "cluster" / FILE_NAME
    config = msgspec.toml.decode(path.read_bytes())
    config["worker"] = [config["worker"][0] | {"name": name} for name in ("w1", "w2")]
    path.write_bytes(msgspec.toml.encode(config))
    script = f'sleep {TASK_S}; cp "$CAROUSEL_INPUT" "$CAROUSEL_OUTPUT/out"'
    (folder / "campaign.toml").write_text(
        f"name = 'copy'\ncommand = ['sh', '-c', '{script}']\ninputs.datasets = ['raw']\n"
    )
    return Site(folder / "cluster")


def one_try(folder: Path, options: argparse.Namespace) -> str:
    span_s = options.times * (options.pause + options.between) - options.between
    files = int((WARM_S + span_s + 2) * 2 * SLOTS / TASK_S)
    site = prepare(folder, files, options)
    with LocalCluster(site) as cluster, Client(site) as client:
        cluster.start()
        cluster.wait_ready()
        client.add_inventory(site.folder / "raw.csv")
        client.submit(folder / "campaign.toml")
        time.sleep(WARM_S)
        began = time.time()
        for number in range(options.times):
            time.sleep(options.between if number else 0)
            cluster.pause(options.target)
            time.sleep(options.pause)
            cluster.resume(options.target)
        ended = time.time()
        client.wait(["copy"], timeout_s=300)
        status, manifest = client.status(), client.manifest("copy")
    times = np.sort(manifest["committed_at"].to_numpy())
    during = times[(began < times) & (times < ended)]
    gap_s = np.diff([began, *during, ended]).max()
    by_second = np.bincount((during - began).astype(int), minlength=int(span_s))
    return (
        f"longest gap {gap_s:.1f} s; {len(during)} commits meanwhile; all {files} in "
        f"{times[-1] - times[0]:.1f} s; {status.tape.read_files - files} more reads reported, "
        f"{status.tape.mounts} mounts, {status.campaigns[0].failures} failures\n"
        f"  each second: {' '.join(map(str, by_second))}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--target", default="s2")
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--pause", type=float, default=20, help="seconds")
    parser.add_argument("--times", type=int, default=1, help="so many pauses")
    parser.add_argument("--between", type=float, default=2, help="seconds between them")
    parser.add_argument("--file-bytes", type=int, default=20_000, help="of inputs and outputs")
    parser.add_argument("--time-scale", type=float, default=2000)
    parser.add_argument("--tries", type=int, default=3)
    options = parser.parse_args()
    for _ in range(options.tries):
        with tempfile.TemporaryDirectory() as folder:
            print(one_try(Path(folder), options), flush=True)


if __name__ == "__main__":
    main()
