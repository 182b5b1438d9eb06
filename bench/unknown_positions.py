#!/usr/bin/env python3
"""A workload on a real local cluster, with its files' cartridges and positions, and without.

The site speaks as EOS does, mounts by CTA's rules, and lends each idle drive to other users. With
`times` the cluster is told when each file was taken, as a scan would find, and with `names` not
even that. Neither shows which files reached tape late. Prints a line for each rehearsal.
"""

import argparse
import json
import random
import tempfile
import tomllib
from pathlib import Path

import numpy as np
import polars as pl
from site_pace import BENCH, python
from workloads import DAY, HELIX_CARTRIDGES

WAYS = ("known", "times", "names")
TAKING_S = 3 * 365 * DAY
PASS_DAYS = 66  # over all of Helix
REQUEST_BYTES = 200e9


def add_times(scenario: Path) -> None:
    """Each stream's runs were taken one after another, beside those of the other streams."""
    files, stream = pl.read_parquet(scenario / "inventory.parquet"), pl.col("dataset").str.head(4)
    moment = (pl.int_range(pl.len()) * TAKING_S // pl.len()).over(stream)
    files.with_columns(modified=moment).write_parquet(scenario / "inventory.parquet")


def add_requests(scenario: Path, count: int, days: float, rng: random.Random) -> None:
    """Each asks for some neighbouring files, while the productions run."""
    files = pl.read_parquet(scenario / "inventory.parquet")
    each = max(round(REQUEST_BYTES * len(files) / files["size"].sum()), 1)
    with (scenario / "scenario.toml").open("a") as toml:
        for name in (f"user-{number:04}" for number in range(count)):
            its = files.slice(rng.randrange(len(files) - each), each).with_row_index("task")
            its.select("task", "file", seconds=60.0).write_parquet(scenario / f"{name}.parquet")
            toml.write(f'\n[[campaign]]\nname = "{name}"\ntasks = "{name}.parquet"\n')
            toml.write(f"start_s = {round(rng.uniform(0.1, 0.8) * days * DAY)}\n")


def rehearse(folder: Path, way: str, args: argparse.Namespace) -> dict[str, object]:
    scenario, trace = folder / "scenario", folder / "trace"
    sizes = ["--files", args.files, "--cartridges", args.cartridges, "--seed", args.seed]
    python(BENCH / "workloads.py", args.workload, scenario, *sizes)
    days = PASS_DAYS * args.cartridges / HELIX_CARTRIDGES
    add_requests(scenario, args.requests, days, random.Random(args.seed))
    if args.cartridge_tb:
        toml, key = scenario / "scenario.toml", f"cartridge_bytes = {args.cartridge_tb * 1e12:.0f}"
        toml.write_text(toml.read_text().replace("[library]", f"[library]\n{key}"))
    if way == "times":
        add_times(scenario)
    options = ["--time-scale", args.time_scale, "--trace", trace, "--coordinators", 1]
    options += ["--tape-api", "eos", *["--hide-positions"] * (way != "known")]
    python("-m", "carousel", "rehearse", scenario, *options)
    verdict = json.loads(python(BENCH / "referee.py", scenario, trace))
    found = {key: verdict[key] for key in ("days", "efficiency", "gb_per_mount", "violations")}
    if args.requests:
        asked = tomllib.loads((scenario / "scenario.toml").read_text())["campaign"][
            -args.requests :
        ]
        waits = [verdict["campaigns"][it["name"]]["end_day"] - it["start_s"] / DAY for it in asked]
        found["request_hours_median_most"] = (24 * np.quantile(waits, [0.5, 1])).round(1).tolist()
    return found


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("ways", nargs="*", default=WAYS, help=", ".join(WAYS))
    parser.add_argument("--workload", default="helix")
    parser.add_argument("--cartridges", type=int, default=1_200)
    parser.add_argument("--files", type=int, default=120_000)
    parser.add_argument("--requests", type=int, default=0, help="small campaigns beside it")
    parser.add_argument(
        "--cartridge-tb", type=float, help="what the cluster is told that one holds"
    )
    parser.add_argument("--time-scale", type=float, default=4_000)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    args = parser.parse_args()
    for way in args.ways:
        with tempfile.TemporaryDirectory() as scratch:
            found = rehearse(Path(scratch), way, args)
        print(json.dumps({"way": way, "seed": args.seed} | found), flush=True)


if __name__ == "__main__":
    main()
