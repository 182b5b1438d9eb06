#!/usr/bin/env python3
"""Runs workloads on a policy, judges each run, and prints a table beside earlier results.

    scoreboard.py weeks --seeds 1 2 --policy OLD/.venv/bin/carousel --label old
    scoreboard.py weeks --seeds 1 2 --beside old
    scoreboard.py sites --seeds 10000 10001 --choice
    scoreboard.py crowds --with serpentine rules

A name is a workload or one of the sets: weeks, sites, corners, crowds, hard and public. A policy
is a model's script or a `carousel` command. Scenarios and results stay in the work folder, and a
result that has a label is not computed again.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from statistics import geometric_mean

import badweek
import corners
import crowd
import crowd2
import hard
import polars as pl
import workloads
from week import BENCH, CALM, Run, output_of, play, scores

SETS = {
    "weeks": dict.fromkeys(badweek.WORKLOADS, "badweek.py"),
    "sites": {"site": "sites.py"},
    "corners": dict.fromkeys(corners.WORKLOADS, "corners.py"),
    "crowds": dict.fromkeys(crowd.WORKLOADS, "crowd.py")
    | dict.fromkeys(crowd2.WORKLOADS, "crowd2.py"),
    "hard": dict.fromkeys(hard.WORKLOADS, "hard.py"),
    "public": dict.fromkeys(workloads.WORKLOADS, "workloads.py"),
}
SCRIPTS = {name: script for members in SETS.values() for name, script in members.items()}
SMALLER = {"hard.py": ["--files=100000"], "workloads.py": ["--files=100000", "--cartridges=1200"]}
WRAP_S = 170  # to read one wrap. LTO-7 to 9 take 160 to 180 s
VARIANTS = {  # the table that each changes, and the keys that it adds
    "choice": ("[buffer]", 'keep_for = "started"'),
    "serpentine": ("[library]", "wraps = {wraps}\ncartridge_bytes = {cartridge_bytes}"),
    "rules": ("[library]", "mount_age_s = 3600\nothers_mount_s = 1800"),
    "reorders": ("[library]", "reorders = true"),
}
Figures = dict[str, float]


def varied(plain: Path, variants: list[str]) -> str:
    """Returns the text of a scenario, with the keys of these variants added."""
    spec = (plain / "scenario.toml").read_text()
    library = tomllib.loads(spec)["library"]
    files = pl.read_parquet(plain / library["inventory"], columns=["position", "size"])
    size = (files["position"] + files["size"]).max()
    wraps = 4 * max(1, round(size / library["drive_bytes_per_s"] / WRAP_S / 4))
    for table, keys in map(VARIANTS.get, variants):
        spec = spec.replace(table, f"{table}\n{keys.format(wraps=wraps, cartridge_bytes=size)}")
    return spec


def scenario(args: argparse.Namespace, name: str, seed: int, calm: bool, variants: list) -> Path:
    """Returns the scenario's folder, which is generated at its first use."""
    folder = args.work / "-".join([name, str(seed), *["calm"] * calm, *variants])
    if not folder.exists():
        draft, script = Path(tempfile.mkdtemp(dir=args.work)), SCRIPTS[name]
        if variants:
            plain = scenario(args, name, seed, calm, [])
            for path in (*plain.glob("*.parquet"), *plain.glob("facts.json")):
                (draft / path.name).hardlink_to(path)
            (draft / "scenario.toml").write_text(varied(plain, variants))
        else:
            options = [f"--seed={seed}", *SMALLER.get(script, []), *CALM * calm]
            output_of(sys.executable, BENCH / script, *[name] * (name != "site"), draft, *options)
        try:
            draft.rename(folder)
        except OSError:  # another run has made the same scenario meanwhile
            shutil.rmtree(draft)
    return folder


def result(args: argparse.Namespace, name: str, seed: int, calm: bool) -> Run | None:
    """Returns the policy's run, or None if the policy failed or ran out of time."""
    folder = scenario(args, name, seed, calm, args.variants)
    path = folder / f"{args.label}.json"
    if args.label and path.exists():
        return json.loads(path.read_text())
    with tempfile.TemporaryDirectory() as scratch:
        try:
            run = play(args.policy, folder, Path(scratch, "trace"), args.timeout)
        except subprocess.SubprocessError:
            run = None
    if args.label:
        path.write_text(json.dumps(run))
    return run


def figures(run: Run, calm: Run | None) -> Figures:
    verdict, waits = run["verdict"], run["waits"]
    ends = [end for name, end in waits.items() if name in verdict["campaigns"] and "-" not in name]
    row = {"days": max(ends), "mean_end": sum(ends) / len(ends), "mounts": waits["mounts"]}
    if "healthy_stretch" in waits:
        row |= {"stretch": waits["healthy_stretch"][1], "wait_h": waits["healthy_wait_min"][2] / 60}
    if calm:
        week = scores(run, calm)
        here, calmly, _ = max(week["urgent"].values(), key=lambda hours: hours[0] / hours[1])
        row |= {"pace": week["pace"], "urgent_h": here, "over_calm": here / calmly}
    return row | {"reads": verdict["reads_per_file"], "wall_s": run["wall_s"]}


def earlier(args: argparse.Namespace, name: str, seed: int) -> Figures:
    """Returns the figures that are kept under the label `--beside`, on the same tape."""
    tape = "".join(f"-{variant}" for variant in args.variants if variant != "choice")
    folders = (args.work / f"{name}-{seed}{kind}{tape}" for kind in ("", "-calm"))
    paths = [folder / f"{args.beside}.json" for folder in folders]
    run, calm = (json.loads(path.read_text()) if path.exists() else None for path in paths)
    return figures(run, calm) if run else {}


def measure(args: argparse.Namespace, case: tuple[str, int]) -> tuple[Figures, list[str]]:
    """Returns the figures of one workload and seed, and what went wrong."""
    kinds = (False, True) if case[0] in SETS["weeks"] else (False,)
    runs = [result(args, *case, calm) for calm in kinds]
    if not all(runs):
        return {}, ["no result"]
    violations = [what for run in runs for what in run["verdict"]["violations"]]
    return figures(runs[0], runs[1] if runs[1:] else None), violations


def text(value: float | None) -> str:
    return "-" if value is None else f"{value:.0f}" if value >= 100 else f"{value:.3g}"


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("names", nargs="+", choices=[*SETS, *SCRIPTS], metavar="NAME")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--policy", type=Path, default=BENCH / "model" / "one.py")
    parser.add_argument("--label", help="keep the results under this name")
    parser.add_argument("--beside", default="old", help="the label of the results to compare with")
    parser.add_argument("--with", dest="variants", nargs="+", choices=VARIANTS, default=[])
    parser.add_argument("--choice", dest="variants", action="append_const", const="choice")
    parser.add_argument("--timeout", type=float, default=900, help="seconds for one run")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--work", type=Path, default=Path(tempfile.gettempdir(), "carousel-scores"))
    args = parser.parse_args()
    args.work.mkdir(parents=True, exist_ok=True)
    os.environ["POLARS_MAX_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"  # for the children
    cases = [
        (n, seed) for name in args.names for n in SETS.get(name, [name]) for seed in args.seeds
    ]
    ratios: dict[str, list[float]] = {}
    failed = 0
    print(f"Each figure is: this policy/{args.beside}")
    with ThreadPoolExecutor(args.jobs) as pool:
        rows = pool.map(partial(measure, args), cases)
        for (name, seed), (row, problems) in zip(cases, rows, strict=True):
            other, failed = earlier(args, name, seed), failed + bool(problems)
            cells = (f"{key} {text(row[key])}/{text(other.get(key))}".ljust(17) for key in row)
            print(f"{name}-{seed}".ljust(14), *cells, *problems[:3], flush=True)
            for key in (key for key in row if other.get(key) and 0 < row[key] < float("inf")):
                ratios.setdefault(key, []).append(row[key] / other[key])
    print("Mean ratios:", *(f"{key} {geometric_mean(each):.3f}" for key, each in ratios.items()))
    return bool(failed)


if __name__ == "__main__":
    sys.exit(main())
