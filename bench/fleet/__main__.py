"""Run each verb in a machine's own folder, which has its bundle in `cluster`.

What a verb measures goes into `record`, and `report` reads all machines' records together.
"""

import argparse
import importlib
import re
from pathlib import Path


def _hosts(text: str) -> list[str]:
    return text.split(",")


def _row(text: str) -> tuple[int, int, str]:
    if not (row := re.fullmatch(r"(\d+)x(\d+)(?::(command|far|kill|cut\d+))?", text)):
        raise argparse.ArgumentTypeError(f"{text} is not STORAGExWORKERS[:WHAT]")
    return int(row[1]), int(row[2]), row[3] or ""


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.fleet", description=__doc__)
    verbs = parser.add_subparsers(required=True)

    def verb(target: str, text: str):
        sub = verbs.add_parser(target.split(".")[1], help=text)
        sub.set_defaults(target=target)
        return sub.add_argument

    add = verb("setup.found", "make the cluster, and a bundle for each machine")
    add("--coordinators", type=_hosts, required=True)
    add("--storage", type=_hosts, required=True)
    add("--first-port", type=int, default=7_400)
    add = verb("setup.archive", "write the cartridges, and add them to the inventory")
    add("--files", type=int, default=1_000_000)
    verb("meter.meter", "record this machine's CPU and memory, until stopped")
    add = verb("workers.workers", "run worker processes, until stopped")
    add("pool", choices=["command", "stand-in"])
    add("count", type=int)
    add("--slots", type=int, default=20)
    verb("workers.tally", "sum up what this machine's workers have logged")
    add = verb("load.run", "run a campaign, and check each of its outputs")
    add("name")
    add("pool", choices=["command", "stand-in"])
    add("--workers", type=int, required=True, help="wait until exactly so many have joined")
    add("--tasks", type=int, default=300_000)
    add("--hold-s", type=float, default=0, help="a stand-in's mean time")
    verb("transfers.lead", "play the leader for `transfer`, until stopped")
    add = verb("transfers.transfer", "move files of 2 GB into and out of one storage node")
    add("node")
    add("--begin", type=float, required=True, help="Unix time; leave 20 s to stage the first file")
    add("--seconds", type=float, default=20)
    add("--streams", type=int, default=3)
    add("--in-gb", type=float, default=1_000)
    add("--out-gb", type=float, default=1_000)
    add = verb("local.local", "do all of it on this machine, under `unshare --net`")
    add("folder", type=Path, help="a new one")
    add("rows", type=_row, nargs="+", help="such as 3x250, or 12x1000:command|far|kill|cut10")
    add("--round-trip-ms", type=float, default=50, help="for `far`")
    add = verb("report.report", "print the figures of each campaign")
    add("records", type=Path, help="a folder with every machine's record somewhere under it")

    options = vars(parser.parse_args())
    # Late, so that a hundred workers' parent does not load the table libraries.
    module, function = options.pop("target").split(".")
    getattr(importlib.import_module(f"bench.fleet.{module}"), function)(**options)


if __name__ == "__main__":
    main()
