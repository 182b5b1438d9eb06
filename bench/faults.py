"""Rehearse with random faults, seed after seed, and have the referee judge each trace.

Each seed has its own scenario of about a minute without faults. A seed that fails keeps its folder.

python bench/faults.py [--seeds 1 20] [--jobs 4] [--work DIR] [-- options for `carousel rehearse`]
"""

import argparse
import json
import shutil
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

BENCH = Path(__file__).parent
WORKLOADS = ["helix", "joined", "stalled", "tight", "aside"]
SIZE = ["--files", "20000", "--cartridges", "300"]
TIME_SCALE = "5000"


def run(*words: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([sys.executable, *map(str, words)], capture_output=True, text=True)


def split_nodes(path: Path) -> None:
    """The same slots in so many workers that followers carry most of their links."""
    spec = msgspec.toml.decode(path.read_bytes())
    for pool in spec["pool"]:
        pool["nodes"], pool["slots_per_node"] = pool["nodes"] * pool["slots_per_node"] // 4, 4
    path.write_bytes(msgspec.toml.encode(spec))


def rehearse(seed: int, work: Path, more: list[str]) -> tuple[bool, dict]:
    workload, folder = WORKLOADS[seed % len(WORKLOADS)], work / f"seed{seed}"
    scenario, trace = folder / "scenario", folder / "trace"
    shutil.rmtree(folder, ignore_errors=True)
    run(BENCH / "workloads.py", workload, scenario, *SIZE, "--seed", seed).check_returncode()
    if seed % 2:
        split_nodes(scenario / "scenario.toml")
    options = ["--time-scale", TIME_SCALE, "--trace", trace, "--keep", folder / "kept", "--json"]
    done = run("-m", "carousel", "rehearse", scenario, *options, "--faults", seed, *more)
    (folder / "rehearse.log").write_text(done.stderr + done.stdout)
    summary = json.loads(done.stdout or "{}")
    if "violations" not in summary:
        print(f"seed {seed} ({workload}): FAILED: {done.stderr[-1500:]}", flush=True)
        return False, summary
    judged = run(BENCH / "referee.py", scenario, trace)
    verdict = json.loads(judged.stdout) if judged.stdout else {"violations": {"": judged.stderr}}
    violations = summary["violations"] | verdict["violations"]
    print(
        f"seed {seed} ({workload}): {f'FAILED: {violations}' if violations else 'passed'};"
        f" {sum(summary['faults'].values())} faults, {summary['elections']} elections,"
        f" {summary['wall_s']:.0f} s, slowest removal {summary['slowest_removal_s']:.1f} s,"
        f" disks at most {summary['disk_peak_share']:.0%} of the cap",
        flush=True,
    )
    if not violations:
        shutil.rmtree(folder)
    return not violations, summary


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs=2, default=[1, 20], metavar=("FIRST", "LAST"))
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--work", type=Path, default=Path(tempfile.gettempdir(), "carousel-faults"))
    parser.add_argument("more", nargs="*")
    options = parser.parse_args()
    seeds = range(options.seeds[0], options.seeds[1] + 1)
    with ThreadPoolExecutor(options.jobs) as pool:
        results = list(pool.map(lambda seed: rehearse(seed, options.work, options.more), seeds))
    faults = sum((Counter(summary.get("faults", {})) for _, summary in results), Counter())
    passed = sum(passed for passed, _ in results)
    print(f"{passed} of {len(results)} seeds passed, with {faults.total()} faults: {dict(faults)}")
    back = sum(summary.get("files_resurrected", 0) for _, summary in results)
    print(f"{back} deleted files came back with old disks")
    sys.exit(passed < len(results))


if __name__ == "__main__":
    main()
