#!/usr/bin/env python3
"""Runs a bad week and the same site in a calm one, and prints the scores as JSON.

    week.py NAME [--seed N] [--policy FILE.py] [--generator FILE.py]

It runs `carousel simulate` from PATH, or `FILE.py SCENARIO TRACE`. The calm week has the same
productions and urgent newcomers, with no requests and no sickness.

    pace      the last production's end / (the referee's bound + the requests' own drive time)
    stretch   the p99, over healthy requests, of wait / the time that it takes on an empty site
    urgent    each urgent newcomer's hours: [here, in the calm week, the least on an empty site]
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

BENCH = Path(__file__).resolve().parent
CALM = ("--without", "requests", "sickness")
Run = dict[str, Any]


def output_of(*command: object, check: bool = True, timeout_s: float | None = None) -> str:
    words = [str(word) for word in command]
    done = subprocess.run(words, stdout=subprocess.PIPE, text=True, check=check, timeout=timeout_s)
    return done.stdout


def play(policy: Path, folder: Path, trace: Path, timeout_s: float | None = None) -> Run:
    """Runs a model's script or a `carousel` command on a scenario. Returns the scenario's facts,
    with the results of referee.py and waits.py.
    """
    began = time.monotonic()
    if policy.suffix == ".py":
        output_of(sys.executable, policy, folder, trace, check=False, timeout_s=timeout_s)
    else:
        output_of(policy, "simulate", folder, "--trace", trace, check=False, timeout_s=timeout_s)
    wall_s = round(time.monotonic() - began)
    verdict = output_of(sys.executable, BENCH / "referee.py", folder, trace, check=False)
    waits = output_of(sys.executable, BENCH / "waits.py", folder, trace)
    facts = path.read_text() if (path := folder / "facts.json").exists() else "{}"
    texts = {"facts": facts, "verdict": verdict, "waits": waits}
    return {key: json.loads(text) for key, text in texts.items()} | {"wall_s": wall_s}


def scores(bad: Run, calm: Run) -> dict[str, Any]:
    def hours(run: Run, name: str) -> float:
        return round((run["waits"][name] - run["facts"]["urgent"][name]["start_day"]) * 24, 1)

    waits, verdict = bad["waits"], bad["verdict"]
    days = max(waits[name] for name in calm["verdict"]["campaigns"])
    return {
        "violations": [*verdict["violations"], *calm["verdict"]["violations"]],
        "days": days,
        "pace": round(days / (verdict["bound_days"] + waits["requests_alone_days"]), 2),
        "stretch": waits["healthy_stretch"][1],
        "healthy_wait_min": waits["healthy_wait_min"],
        "urgent": {
            name: [hours(bad, name), hours(calm, name), facts["least_hours"]]
            for name, facts in bad["facts"]["urgent"].items()
        },
        "mounts": waits["mounts"],
        "wall_s": bad["wall_s"],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("name")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--policy", type=Path, default=Path("carousel"))
    parser.add_argument("--generator", type=Path, default=BENCH / "badweek.py")
    args, runs = parser.parse_args(), []
    for options in (), CALM:
        with tempfile.TemporaryDirectory() as scratch:
            folder = Path(scratch)
            generate = args.generator, args.name, folder, "--seed", args.seed, *options
            output_of(sys.executable, *generate)
            runs.append(play(args.policy, folder, folder / "trace"))
    print(json.dumps(scores(*runs)))


if __name__ == "__main__":
    main()
