"""python -m checker --record DIR COMMAND ...; README.md shows how the commands fit together."""

import argparse
import asyncio
import socket
import sys
from pathlib import Path

import uvloop

from checker import archive, herd, repair, watch
from checker.history import FAULTS, History
from checker.judge import judge
from checker.record import Recorder, read

# What a new network namespace may have.
IDLE_LINKS = ("lo", "sit", "tunl", "ip6tnl", "gre", "erspan")


def hosts(text: str) -> dict[str, str]:
    return dict(pair.split("=") for pair in text.split(","))


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m checker", description=__doc__)
    parser.add_argument("--record", type=lambda text: Path(text).resolve(), required=True)
    commands = parser.add_subparsers(dest="command", required=True)

    def command(name: str, summary: str, **arguments: type) -> argparse.ArgumentParser:
        added = commands.add_parser(name, help=summary)
        for argument, kind in arguments.items():
            added.add_argument(argument, type=kind)
        return added

    command("archive", "write the files to ingest, in FOLDER/raw", folder=Path, files=int)
    command("tapes", "record the cartridges' checksums: before and after", library=Path)
    command("watch", "sample a storage node's buffer folder", node=str, buffer=Path)
    command("poll", "ask every coordinator for status and manifests", cluster=Path)
    command("herd", "keep so many pilots with no slots linked", cluster=Path, pilots=int)
    load = command("load", "run campaigns until RECORD/stop", cluster=Path, files=int, seed=int)
    load.add_argument(
        "--produce", nargs="*", metavar="URL", help="and productions, delivered there"
    )
    begin = command("begin", "note that a fault begins")
    begin.add_argument("fault", choices=FAULTS)
    begin.add_argument("node", help="its name, or 'all'")
    begin.add_argument("how", help="one word; 'wipe' and 'rollback' mean that a disk is lost")
    command("end", "note that the node's fault has ended", node=str)
    repaired = command("repaired", "wait for the repair, and end all faults", cluster=Path)
    repaired.add_argument("workers", nargs="+", help="their names")
    repaired.add_argument("--absent", nargs="*", default=[], help="coordinators that stay off")
    repaired.add_argument("--commits", type=int, default=repair.COMMITS, help="to see after it")
    repaired.add_argument("--limit", type=float, default=repair.LIMIT_S, metavar="SECONDS")
    command("restored", "record what a restore has kept", cluster=Path, lost_entries=int)
    command("leader", "print the leader's name", cluster=Path)
    command("start", "start this machine's node, and its watcher, unless they run", home=Path)
    strike = command("strike", "play one fault on this machine's node", home=Path)
    strike.add_argument("how", help="README.md lists them")
    strike.add_argument("seconds", type=float)
    command("judge", "check the record against the promises")
    local = command("local", "all of it on this machine, with a few faults", folder=Path)
    local.add_argument("--libraries", action="store_true", help="three, which are lost in turn")
    command("hoard", "a failover and a restart with so many staged files", folder=Path, files=int)
    command("by-hand", "compare outputs with runs by hand", folder=Path, seed=int)
    lab = command("lab", "as root under unshare: some faults", folder=Path, part=str, seed=int)
    lab.add_argument("faults", nargs="*", help="for `partial`: these, such as storage:hang@30")
    far = command("far", "as root: this machine's share of a lab", folder=Path, part=str, seed=int)
    far.add_argument("faults", nargs="*", help="as for `lab`")
    far.add_argument("--name", required=True, help="this machine's: client, c1, s1, w1, tape...")
    far.add_argument("--hosts", required=True, type=hosts, metavar="NAME=HOST,...")
    command("timed", "hold this record to the limits on time, too")
    return parser.parse_args()


def report(record: Path) -> int:
    verdict = judge(History(read(record)))
    print(verdict.render())
    return int(bool(verdict.violations))


def repaired(recorder: Recorder, args: argparse.Namespace) -> int:
    """An overrun is recorded as an error, which breaks the check `complete`."""
    asked = recorder.now()
    try:
        view = repair.wait(
            lambda: repair.look(args.cluster, args.absent),
            len(args.workers),
            args.commits,
            args.limit,
        )
    except TimeoutError as error:
        recorder.add("error", message=f"not repaired {error}")
        print(f"not repaired {error}", file=sys.stderr)
        return 1
    recorder.add("repaired", asked=asked, leader=view.leader)
    for node in (
        *view.members,
        *(n["name"] for n in view.status["storage"]),
        *args.workers,
        *(service["name"] for service in view.status["tape"]["services"]),
    ):
        recorder.add("end", node=node)
    waited_s = recorder.now() - asked
    print(f"repaired in {waited_s:.1f} s; {view.committed:,} commits; {view.leader} leads")
    return 0


def in_the_lab(recorder: Recorder, args: argparse.Namespace) -> None:
    from checker import parts
    from checker.lab import Lab
    from checker.machines import Machine, Network

    if [name for _, name in socket.if_nameindex() if not name.startswith(IDLE_LINKS)]:
        raise SystemExit("run this under `unshare --net --mount`: it changes the firewall")
    if args.part not in parts.PARTS:
        raise SystemExit(f"the parts are {', '.join(parts.PARTS)}")
    folder, names = args.folder.resolve(), enumerate(parts.names(args.part), start=1)
    machines = [Machine(name, number, folder, args.record) for number, name in names]
    lab = Lab(recorder, args.record, folder, machines, parts.files(args.part), Network())
    parts.run(lab, args.part, args.seed, args.faults)


def on_this_machine(recorder: Recorder, args: argparse.Namespace) -> None:
    from checker import parts
    from checker.far import FarLab

    if args.part not in parts.FAR:
        raise SystemExit(f"the parts for separate machines are {', '.join(parts.FAR)}")
    folder, names, files = args.folder.resolve(), parts.names(args.part), parts.files(args.part)
    lab = FarLab(recorder, args.record, folder, names, files, args.name, args.hosts)
    parts.run(lab, args.part, args.seed, args.faults)


def main() -> int:
    args = parse()
    if args.command == "judge":
        return report(args.record)
    recorder = Recorder(args.record, args.command)
    # Only the commands that need the client import it: a note must be written at once.
    match args.command:
        case "archive":
            archive.write(args.folder, args.files)
        case "tapes":
            recorder.add("tapes", sha256=archive.fingerprint(args.library))
        case "watch":
            watch.run(recorder, args.node, args.buffer)
        case "begin":
            recorder.add("begin", fault=args.fault, node=args.node, how=args.how)
        case "timed":
            recorder.add("timed")
        case "end":
            recorder.add("end", node=args.node)
        case "repaired":
            return repaired(recorder, args)
        case "leader":
            print(repair.look(args.cluster).leader or sys.exit("no coordinator leads"))
        case "start":
            from checker.host import Host

            Host(args.home.absolute(), args.record).start()
        case "strike":
            from checker.host import Host

            Host(args.home.absolute(), args.record).strike(recorder, args.how, args.seconds)
        case "poll":
            from checker import poll

            asyncio.run(poll.run(recorder, args.cluster))
        case "herd":
            uvloop.run(herd.run(recorder, args.cluster, args.pilots))
        case "load":
            from checker import load

            load.run(recorder, args.record, args.cluster, args.files, args.seed, args.produce)
        case "restored":
            from carousel.client import Client
            from checker import restored

            with Client(args.cluster) as client:
                found = restored.look(client, args.record)
            recorder.add("restore", lost_entries=args.lost_entries, collected=[], **found)
        case "local":
            from checker import local

            local.run(recorder, args.record, args.folder.resolve(), args.libraries)
            return report(args.record)
        case "hoard":
            from checker import hoard

            hoard.run(recorder, args.folder.resolve(), args.files)
            return hoard.report(read(args.record))
        case "by-hand":
            from checker import by_hand

            by_hand.run(recorder, args.folder.resolve(), args.seed)
            return by_hand.report(read(args.record))
        case "lab":
            in_the_lab(recorder, args)
            return report(args.record)
        case "far":
            on_this_machine(recorder, args)
    return 0


if __name__ == "__main__":
    sys.exit(main())
