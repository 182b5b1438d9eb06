"""Show where the time of the main job goes. bench/timing/README.md has the steps."""

import argparse
import importlib
from pathlib import Path


def _hosts(text: str) -> list[str]:
    return text.split(",")


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.timing", description=__doc__)
    verbs = parser.add_subparsers(required=True)

    def verb(target: str, text: str):
        sub = verbs.add_parser(target.split(".")[1], help=text)
        sub.set_defaults(target=target)
        return sub.add_argument

    add = verb("simulated.simulated", "print the table of a simulator's trace")
    add("scenario", type=Path)
    add("trace", type=Path)
    add = verb("site.found", "make the cluster's folder and the archive")
    add("--head", required=True, help="runs the tape service and the client")
    for role in ("coordinators", "servers", "storage", "workers"):
        add(f"--{role}", type=_hosts, required=True)
    add("--drives", type=int, default=24)
    add("--seconds", type=float, default=330, help="of streaming, for each drive")
    add("--file-mb", type=int, default=2_000, help="in the mean, give or take half")
    add("--share-gb", type=float, default=10, help="of the buffer, on each storage node")
    add("--calibrations", type=int, default=3, help="files of 100 MB that every task reads")
    add("--seed", type=int, default=1)
    add("--scale", type=int, default=1, help="divides all sizes and rates")
    add = verb("local.local", "do all steps on this machine, scaled down, over slow links")
    add("folder", type=Path)
    add("--drives", type=int, default=12)
    add("--storage", type=int, default=40)
    add("--storage-mb-s", type=float, default=160, help="a link's mean rate, before scaling")
    add("--task-mb-s", type=float, default=130, help="how fast a task gets through its input")
    add("--kill-at", type=float, help="the second at which the leader and a storage node die")
    add("--scale", type=int, default=100)
    add("--seed", type=int, default=1)
    add("--found", default="", help="further options of `found`")
    add = verb("site.node", "run this machine's part and its meter, until stopped")
    add("host")
    add("--slots", type=int, default=4)
    add("--scratch", type=Path, default=Path("scratch"))
    add("--no-meter", dest="is_metered", action="store_false")
    add = verb("site.kill", "kill this machine's node, if it is one of those named")
    add("host")
    add("names", nargs="+", help="such as s7, or `leader`")
    add = verb("links.links", "measure bare TCP along the job's routes, on all machines at once")
    add("host")
    add("--begin", type=float, required=True, help="Unix time")
    add("--seconds", type=float, default=15)
    add = verb("job.run", "run the three campaigns")
    add("--task-bytes-per-s", type=int, help="a task sleeps for its input's time at this rate")
    add = verb("job.check", "on a worker: read back both copies of a part of the outputs")
    add("host")
    add = verb("report.report", "print the table")
    add("records", type=Path, help="a folder with every machine's `record` somewhere under it")

    options = vars(parser.parse_args())
    module, function = options.pop("target").split(".")
    getattr(importlib.import_module(f"bench.timing.{module}"), function)(**options)


if __name__ == "__main__":
    main()
