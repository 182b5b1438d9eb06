"""Troubles that are not a node's: bad tape, full output areas and stalled campaigns.

Each adds campaigns of its own to the load, and takes a look at the cluster before it is put right.
The last few scenes only prepare for a node's fault.
"""

import csv
import functools
import os
import re
import signal
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import msgspec

from carousel.protocol.status import MAX_PAGE_CAMPAIGNS, CampaignQuery
from checker import access, archive, payload
from checker.judge import GO_ON_S
from checker.lab import Held, Lab
from checker.load import fetch
from checker.local import noted, until
from checker.machines import CLIENTS, Machine
from checker.watch import Folder

TASK_S = 0.2
UNMIRRORED_TASKS = 56  # with the load's own, under the 64 claims for a mirror
STILL_S = GO_ON_S + 3
# The load stops adding campaigns once enough of them wait, so a stall always ends in stillness.
STILL_WITHIN_S = 400
# A pool that never has a worker.
EMPTY_POOL = "empty"
SPARE_FILES = 600
YIELD_AFTER_S = 15
STALLS = {
    "no-workers": f'pools = ["{EMPTY_POOL}"]',
    "bad-release": f'env.{payload.FAIL} = "1"',
    "failing-tasks": f'env.{payload.FAIL} = "3"',
    "retrying": f'retries = 100\nenv.{payload.FAIL} = "3"',
    "paused": "",
}
# Its command never fails, so any retry that it is charged holds a task.
NO_RETRIES = f'retries = 0\nenv.{payload.SOUND} = "1"'
# Under the 256 MiB at which a node counts as full.
NEARLY_FULL_BYTES = 200_000_000
# More than a cartridge holds.
NEAR_FILES = 120
# More than keep talking to a follower that relays nobody: 2 coordinators, 2 etcds and 3 clients.
RELAY_CALLERS = 13
# A relay's heartbeats come more often than this, and a probe less than half as often.
HEARD_MS = 700
MOVED = 10


def by_the_client(scene: Callable[..., None]) -> Callable[..., None]:
    """On separate machines the others wait meanwhile."""

    @functools.wraps(scene)
    def play(lab: Lab, *words: object, **options: object) -> None:
        lab.on(CLIENTS, lambda: scene(lab, *words, **options))

    return play


def singles(files: Iterable[int]) -> dict[str, list[int]]:
    return {f"t{n}": [n] for n in files}


@by_the_client
def look(lab: Lab, **facts: object) -> None:
    """Records a whole status, and the tasks that are neither committed nor given up."""
    status, left = lab.client.status(CampaignQuery(limit=MAX_PAGE_CAMPAIGNS)), {}
    for campaign in status.campaigns:
        if not campaign.finished_at:
            rows = lab.client.manifest(campaign.name).select(["task", "state"]).to_pylist()
            left[campaign.name] = {
                row["task"]: row["state"]
                for row in rows
                if row["state"] in ("open", "held", "unreadable")
            }
    lab.recorder.add("look", status=msgspec.to_builtins(status), left=left, **facts)


@by_the_client
def until_still(lab: Lab) -> None:
    seen, moved_at = None, time.monotonic()

    def still() -> bool:
        nonlocal seen, moved_at
        campaigns = lab.client.status().campaigns
        if seen != (seen := [campaign.committed for campaign in campaigns]):
            moved_at = time.monotonic()
        return time.monotonic() > moved_at + STILL_S

    until(still, "commits to stop", STILL_WITHIN_S)


@contextmanager
def with_no_retries(lab: Lab, name: str, files: range, task_s: float) -> Held:
    """A campaign that must come through what happens here with no retry to spend."""

    def begin() -> None:
        lab.owner.submit(name, singles(files), task_s, f"priority = 1\n{NO_RETRIES}")
        until(lambda: lab.campaign(name).running > 0, "its first tasks")

    def end() -> None:
        until(lambda: not lab.campaign(name).open, "its last tasks", STILL_WITHIN_S)

    lab.on(CLIENTS, begin)
    yield
    lab.on(CLIENTS, end)
    look(lab)


def add_strangers(lab: Lab, how: str) -> list[str]:
    """Submit campaigns that share no file with the others, and return their names."""
    spare = range(lab.files, lab.files + SPARE_FILES - 3)
    joined = {f"t{n}": list(range(n, n + 2 + n % 3)) for n in spare[::2]}
    campaigns = {f"joined-after-{how}": joined, f"single-after-{how}": singles(spare)}
    for name, tasks in campaigns.items():
        lab.owner.submit(name, tasks, TASK_S)
    return list(campaigns)


@by_the_client
def held_tasks(lab: Lab, files: range) -> None:
    """Have held tasks pin most of the buffer. Their sharer and strangers must end all the same."""

    def see_through(*names: str) -> None:
        for name in names:
            until(lambda it=name: bool(lab.campaign(it).finished_at), name, STILL_WITHIN_S)

    how = "failing-tasks"
    lab.owner.submit(how, singles(files), TASK_S, STALLS[how])
    lab.owner.submit(f"beside-{how}", singles(range(1, lab.files)), TASK_S)
    see_through(f"beside-{how}")
    see_through(*add_strangers(lab, how))
    look(lab)
    lab.owner.steer(how, "cancel")


@by_the_client
def stall(lab: Lab, how: str, files: range) -> None:
    """A campaign holds on to these files, until it is suspended."""
    lab.owner.submit(how, singles(files), TASK_S, STALLS[how])
    if how == "paused":
        until(lambda: lab.campaign(how).buffer_bytes > 0, "something to be staged for it")
        lab.owner.steer(how, "pause")
    with noted(lab.recorder, "campaign", how, how):
        lab.owner.submit(f"beside-{how}", singles(range(1, lab.files)), TASK_S)
        until_still(lab)
        add_strangers(lab, how)  # now that it has done its worst
        until_still(lab)
        look(lab)
    lab.owner.steer(how, "suspend")
    until(lambda: bool(lab.campaign(f"beside-{how}").finished_at), "the others to be freed")
    lab.owner.steer(how, "cancel")


@by_the_client
def begin_holdup(lab: Lab, how: str, files: range) -> None:
    """A campaign holds on to these files, and the operator has decided that it may not for long."""
    lab.owner.yield_after(YIELD_AFTER_S)
    lab.recorder.add("begin", fault="campaign", node=how, how=how)
    lab.owner.submit(how, singles(files), TASK_S, STALLS[how])
    if how == "paused":
        lab.owner.steer(how, "pause")
    lab.owner.submit(f"beside-{how}", singles(range(1, lab.files)), TASK_S)


@by_the_client
def end_holdup(lab: Lab, how: str) -> None:
    """The others end with nobody's help, and a campaign that is resumed gets its claims back."""

    def freed() -> bool:
        """A campaign keeps only the end of its history, so that is recorded as it grows."""
        ended = bool(lab.campaign(f"beside-{how}").finished_at)
        history = [(moment.at, moment.what) for moment in lab.client.detail(how).history]
        lab.recorder.add("history", campaign=how, history=history)
        return ended

    until(freed, "the others to be freed", STILL_WITHIN_S, pause_s=2)
    lab.owner.steer(how, "resume" if how == "paused" else "cancel")
    until(lambda: bool(lab.campaign(how).finished_at), "its return", STILL_WITHIN_S)
    lab.recorder.add("end", node=how)


def full_areas(lab: Lab) -> None:
    """The output areas were made small. They fill, and each node is restarted with a larger one."""
    with noted(lab.recorder, "outputs", "areas", "limits"):
        until_still(lab)
        look(lab)
        for node in lab.of("storage"):
            with noted(lab.recorder, "storage", node.name, "restart"):
                node.stop(signal.SIGTERM)
                config = node.cluster / "cluster.toml"
                config.write_text(re.sub(r"(output_bytes = \d+)", r"\g<1>00", config.read_text()))
                node.start()
                until(lab.whole, "the node's return")
        lab.mend()


def full_disks(lab: Lab) -> None:
    """Leaves only one node with room, and an output needs two."""
    with noted(lab.recorder, "outputs", "areas", "disks"):
        with ExitStack() as disks:
            for node in lab.of("storage")[1:]:
                disks.enter_context(node.full_disk(NEARLY_FULL_BYTES))
            until_still(lab)
            look(lab)
        lab.mend()


def cartridge_of(lab: Lab, file: int) -> tuple[Path, list[int]]:
    """The file of the cartridge that holds this file, and all files on it, in order."""
    with (lab.cluster / f"{archive.DATASET}.csv").open() as listing:
        places = {int(Path(row["file"]).stem): row["cartridge"] for row in csv.DictReader(listing)}
    (path,) = lab.library.glob(f"{places[file]}.*")
    return path, sorted(n for n, cartridge in places.items() if cartridge == places[file])


@contextmanager
def spoiled(lab: Lab, how: str, file: int) -> Iterator[tuple[Path, list[int]]]:
    """Sets this file's cartridge aside for a bad copy, and gives the files that cannot be read."""
    path, files = cartridge_of(lab, file)
    data = bytearray(path.read_bytes())
    bad = {"corrupt": [file], "short": files[files.index(file) :]}.get(how, files)
    for number in bad:
        content = archive.content(number)
        middle = data.index(content) + len(content) // 2
        data[middle] ^= 1
        if how == "short":
            del data[middle:]
            break
    good, draft = (lab.cluster.parent / f"{path.name}.{end}" for end in ("good", "bad"))
    good.hardlink_to(path)
    if how == "unreadable":
        path.unlink()
    else:
        draft.write_bytes(data)
        os.utime(draft, (0, 0))
        draft.replace(path)
    try:
        yield path, bad
    finally:
        good.replace(path)


@by_the_client
def bad_tape(lab: Lab, how: str, *files: int) -> None:
    """`bad-mount` spoils a whole cartridge until it is first read; the others last."""
    tasks = singles(n for file in files for n in range(file - NEAR_FILES, file + NEAR_FILES)) | {
        f"t{lab.files + n}": [n, n + 1] for file in files for n in (file - 1, file)
    }
    with noted(lab.recorder, "cartridge", how, how), ExitStack() as cartridges:
        paths, bad = zip(
            *(cartridges.enter_context(spoiled(lab, how, n)) for n in files), strict=True
        )
        if how == "bad-mount":
            until(lambda: all(path.stat().st_atime for path in paths), "a bad read")
            cartridges.close()
            bad = ()
        lab.owner.submit(how, tasks, TASK_S, NO_RETRIES)
        until(lambda: not lab.campaign(how).open, "all that can be read", STILL_WITHIN_S)
        look(lab, bad=[n for on_one in bad for n in on_one])

    def freed() -> bool:
        """Steps are left out, since no file of tape holds their tasks."""
        campaigns = [c for c in lab.client.status().campaigns if not (c.finished_at or c.reads)]
        return not any(campaign.unreadable or campaign.name == how for campaign in campaigns)

    until(freed, "the held tasks to commit by themselves", STILL_WITHIN_S)


@by_the_client
def streaming(lab: Lab) -> None:
    """Waits until half of the drives read and the others change cartridges, with much to do."""
    config = access.config(lab.cluster)["tape"]
    status = lab.client.status()
    if status.tape.bytes_to_read < status.archive_bytes / 2:
        lab.owner.submit(f"sweep{len(status.campaigns)}", singles(range(1, lab.files)), TASK_S)

    def busy() -> bool:
        states = [drive.state for drive in lab.client.status().tape.drives]
        are_busy = {"reading", "mounting", "unmounting"}.issuperset(states)
        return are_busy and 2 * states.count("reading") >= config["drives"]

    until(busy, "every drive to be busy")
    scale = config["simulated_time_scale"]
    times = {key: config[key] / scale for key in ("mount_s", "unmount_s")}
    rate = config["drive_bytes_per_s"] * scale
    lab.recorder.add("drives", count=config["drives"], bytes_per_s=rate, **times)


@by_the_client
def losses(lab: Lab) -> None:
    """Records what the cluster says of each campaign, once it has found outputs lost."""
    until(lambda: any(c.outputs_lost for c in lab.client.status().campaigns), "an output's loss")
    lab.client.audit()
    until(lab.whole, "the other outputs to be repaired")
    status = lab.client.status()
    for name in (campaign.name for campaign in status.campaigns):
        rows = lab.client.manifest(name).select(["task", "sha256", "output"]).to_pylist()
        fetched = fetch(lab.client, name)
        lab.recorder.add("loss", campaign=name, rows=rows, alarms=status.alarms, **fetched)


def holder(nodes: list[Machine], file: int) -> Machine | None:
    """The storage node with the only good copy of this file."""
    found = [node for node in nodes if file in Folder(node.data / "buffer").scan()[1]]
    return found[0] if len(found) == 1 else None


def hot_file_age_s(node: Machine) -> float:
    """Return 0 if the node has no copy of the hot file. Its mirrors are younger than it is."""
    for path in (node.data / "buffer").iterdir():
        with suppress(FileNotFoundError):
            if archive.identify(path.read_bytes()) == archive.SHARED_FILE:
                return time.time() - path.stat().st_mtime
    return 0


@contextmanager
def hot_file(lab: Lab, name: str, *, mirrored: bool) -> Iterator[Machine]:
    """Gives the node with the first copy of a file that all tasks of a campaign read. That file has
    a whole mirror on another node, or else too few readers to get one.
    """
    files, nodes = range(2, lab.files), lab.of("storage")
    hot, readers = (archive.SHARED_FILE, files) if mirrored else (1, files[:UNMIRRORED_TASKS])
    keys = "" if mirrored else "max_running = 1"  # so that they outlast the fault
    lab.owner.submit(name, {f"t{n}": [n, hot] for n in readers}, TASK_S if mirrored else 1, keys)
    lab.owner.submit(beside := f"beside-{name}", singles(files), TASK_S)
    until(lambda: all(lab.campaign(c).committed for c in (name, beside)), "their first commits")
    if mirrored:
        until(lambda: sum(hot_file_age_s(node) > 0 for node in nodes) > 1, "a whole mirror")
        yield max(nodes, key=hot_file_age_s)
    else:
        until(lambda: holder(nodes, hot) is not None, "one copy of the hot file")
        yield holder(nodes, hot)
    for campaign in name, beside:
        lab.owner.steer(campaign, "cancel")


def callers(*samples: str) -> int:
    """How many processes own a socket that has just heard something, in each output of `ss`.

    A search for the leader leaves an idle connection behind, and a relay sends heartbeats.
    """
    found = (re.findall(r"\bpid=(\d+)(?:.*\blastrcv:(\d+))?", sockets) for sockets in samples)
    heard = [{pid for pid, quiet_ms in rows if int(quiet_ms or 0) < HEARD_MS} for rows in found]
    return len(set.intersection(*heard))


def relay(lab: Lab) -> Machine:
    """Waits until a follower relays workers, and gives the one that talks to most processes."""
    counts: dict[str, int] = {}

    def relaying() -> bool:
        counts.clear()
        for node in (c.name for c in lab.client.status().coordinators if c.role == "follower"):
            command = ["ss", "-HOtnpi", "state", "established", "dst", lab.machines[node].address]
            before = subprocess.check_output(command, text=True)
            time.sleep(HEARD_MS / 1000)
            counts[node] = callers(before, subprocess.check_output(command, text=True))
        return max(counts.values(), default=0) > RELAY_CALLERS

    until(relaying, "a follower to relay workers")
    lab.recorder.add("relays", callers=counts)
    return lab.machines[max(counts, key=counts.__getitem__)]


def connections(server: Machine) -> set[str]:
    """The callers' ends of those that are open."""
    command = ["ss", "-Htn", "state", "established", "dst", server.address]
    return {row.split()[2] for row in subprocess.check_output(command, text=True).splitlines()}


def until_moved(server: Machine, before: set[str]) -> None:
    """Returns while the workers that it relayed are still leaving it."""
    until(lambda: len(before - connections(server)) >= MOVED, "workers to be moved", pause_s=0)
