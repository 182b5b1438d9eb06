"""The lab's schedules: which faults are played, and in what order."""

import functools
import json
import re
import signal
import time
from collections.abc import Sequence
from contextlib import ExitStack, suppress
from subprocess import CalledProcessError

from carousel.errors import Unavailable
from checker import archive, partial, restored, rolling, scenes, services, upgrade, weeks
from checker.lab import OUTAGE_S, SHORT_S, Lab, both_ways, scaled
from checker.local import LAST_SAMPLE_S, checker, noted, until
from checker.machines import CLIENTS, POOL, Machine
from checker.pilots import pilots

OTHERS = ["s1", "s2", "s3", "s4", "tape", "w1", "w2"]
FILES = 1500
# Past the default link_lease_s plus worker_grace_s, and plus storage_grace_s.
WORKER_LOST_S, STORAGE_LOST_S = 35, 80
# Past the default link_lease_s, and past that plus a sixth of storage_grace_s.
PAST_LEASE_S, HOT_S = 20, 35
PILOTS = 70
HERD = 400
DIALECTS = ("dcache", "eos", "storm")
# Each ends shortly before TCP sends again what was lost at its start.
FLAPS_S = (2.8, 5.5) * 4


def crashes(lab: Lab) -> None:
    lab.save_disks("coordinator")
    for how in ("kill", "stop", "pause", "power", "wipe", "rollback", "full"):
        lab.strike("leader", how)
        lab.strike("follower", how)
    for how in ("pause-python", "pause-etcd", "kill-etcd"):
        lab.strike("leader", how)


def partitions(lab: Lab) -> None:
    for how in ("cut", "mute", "deaf"):
        lab.strike("leader", how, OUTAGE_S)
        lab.strike("follower", how)
    for how in ("cut-coordinators", "cut-one-peer", "cut-storage", "cut-etcd"):
        lab.strike("leader", how, OUTAGE_S)
    lab.strike("leader", "cut", WORKER_LOST_S)


def add_crowd(lab: Lab) -> None:
    """Enough workers that followers relay some of their links."""
    lab.find("w1").add_pilots(PILOTS)
    until(lambda: lab.client.status().pools[0].workers > PILOTS, "the pilots")


def crowd(lab: Lab) -> None:
    add_crowd(lab)
    for how, seconds in (("kill", SHORT_S), ("pause", WORKER_LOST_S), ("cut", WORKER_LOST_S)):
        lab.strike("follower", how, seconds)
        lab.strike("leader", how, OUTAGE_S)


def relays(lab: Lab) -> None:
    """A follower that relays workers loses the leader, and at first only the leader."""
    add_crowd(lab)
    for how in ("cut-leader", "mute-to-leader", "deaf-to-leader", "mute", "deaf"):
        lab.strike("leader", "kill")  # whose workers go to the others
        lab.strike(scenes.relay(lab).name, how, PAST_LEASE_S)


def flaps(lab: Lab) -> None:
    """A relay loses the leader just as workers come to it from another, and returns within the
    leader's lease. What they said to it meanwhile then arrives late.
    """
    add_crowd(lab)
    for seconds in FLAPS_S:
        lab.strike("leader", "kill")  # whose workers go to the others
        follower, leader = scenes.relay(lab), lab.find("leader")
        (other,) = set(lab.of("coordinator")) - {follower, leader}
        with noted(lab.recorder, follower.kind, follower.name, "flap"):
            before = scenes.connections(follower)
            with lab.unlinked(follower, leader):
                scenes.until_moved(follower, before)
        with noted(lab.recorder, other.kind, other.name, "flap"):
            with lab.unlinked(other, leader):
                time.sleep(seconds)
            time.sleep(SHORT_S)
            lab.mend()


def herd(lab: Lab) -> None:
    """Each coordinator's machine is lost with the relays of a hundred pilots or more."""

    def is_linked() -> bool:
        return sum(pool.workers for pool in lab.client.status().pools) >= HERD + len(workers)

    workers = lab.of("worker")
    workers[0].add_herd(HERD)
    until(is_linked, "the herd")
    for how in ("kill", "pause", "power", "cut"):
        for who in ("leader", "follower"):
            lab.strike(who, how, WORKER_LOST_S)
            until(is_linked, "the herd's return")


def aimed(lab: Lab) -> None:
    """Faults at the worst place or moment, which the other parts meet only by luck."""
    for how in ("pause", "cut", "cut-coordinators", "kill"):
        for name in "hot", "mirrored":
            with scenes.hot_file(lab, f"{name}-{how}", mirrored=name == "mirrored") as node:
                lab.strike(node.name, how, HOT_S)
    # A coordinator gives its member up after about 17 s.
    for seconds in range(13, 19):
        lab.strike("leader", "cut-etcd", seconds)
        if seconds % 2 == 0:
            lab.strike("follower", "cut-etcd", seconds)


def racks(lab: Lab) -> None:
    """Two storage nodes share a rack, and are struck together."""
    rack = lab.of("storage")[:2]
    for how, seconds in (
        ("power", SHORT_S),
        ("wipe", SHORT_S),
        ("pause", STORAGE_LOST_S),
        ("wipe", SHORT_S),
    ):
        with lab.struck(*rack, how=how):
            time.sleep(seconds)


def storage(lab: Lab) -> None:
    lab.save_disks("storage")
    faults = ["kill", "pause", "power", "wipe", "mute", "rollback", "full", "deaf", "wipe", "stop"]
    for number, how in enumerate(faults):
        lab.strike(f"s{number % 4 + 1}", how)
    lab.strike("s1", "cut", STORAGE_LOST_S)
    lab.strike("s2", "cut-coordinators", STORAGE_LOST_S)


def others(lab: Lab) -> None:
    for how in ("kill", "power", "mute", "deaf", "full"):
        lab.strike("w1", how)
        lab.strike("tape", how)
    for how in ("pause", "cut"):
        lab.strike("w2", how, WORKER_LOST_S)
        lab.strike("tape", how, OUTAGE_S + 5)
    for how in ("days-ahead", "days-behind", "twin", "failing"):
        lab.strike("w1", how)


def outages(lab: Lab) -> None:
    coordinators = a, b, c = lab.of("coordinator")
    lab.save_disks("coordinator")
    with lab.network.dropping([*both_ways(a, [b, c]), *both_ways(b, [c])]):
        lab.outage("three-sides")
    lab.mend()
    with lab.powered_off(coordinators):
        lab.outage("power")
    lab.mend()
    blackout(lab, "power-all", never_back=[])
    for label in ("old", None):
        stale_majority(lab, label)
    for machine in coordinators:
        machine.stop()
    for machine in coordinators:
        machine.save("current")
        machine.replace_disk("old")
        machine.start()
    lab.outage("all-rolled-back")
    for machine in coordinators:
        machine.stop()
        machine.replace_disk("current")
    lab.mend()
    blackout(lab, "leader-gone", never_back=[lab.find("leader")])


def five(lab: Lab) -> None:
    """Five coordinators, which must bear the loss of any two."""
    lab.save_disks("coordinator")
    for how in ("kill", "pause", "cut", "power", "wipe", "rollback"):
        with lab.struck(lab.find("leader"), lab.find("follower"), how=how):
            time.sleep(SHORT_S)
    leader, follower = pair = [lab.find("leader"), lab.find("follower")]
    rest = [machine for machine in lab.of("coordinator") if machine not in pair]
    with noted(lab.recorder, "coordinator", leader.name, "two-from-three"):
        with lab.network.dropping(both_ways(leader, rest) + both_ways(follower, rest)):
            time.sleep(OUTAGE_S)
        lab.mend()
    for label in ("old", None):
        stale_majority(lab, label)
    blackout(lab, "power-all", never_back=[])
    blackout(lab, "two-gone", never_back=[lab.find("leader"), lab.find("follower")])


def upkeep(lab: Lab) -> None:
    """What an operator does to a cluster that is in use."""
    for machine in lab.of():
        lab.strike(machine.name, "restart", 0)
    moved = lab.find("leader")
    lab.strike(moved.name, "move", 0)
    # The other nodes have not restarted, and so must be told its new address.
    while lab.find("leader") is not moved:
        lab.strike("leader", "restart", 0)
    lab.strike("s1", "corrupt", 0)
    lab.add("s5")
    drained = lab.find("s2")
    with noted(lab.recorder, "storage", drained.name, "drain"):
        lab.carousel("node", "drain", drained.name)
        until(lambda: lab.storage_state(drained) == "drained", "the drain")
    # A drained disk holds nothing that is needed, so it does not count as a second loss.
    with lab.struck(drained, lab.find("s1"), how="wipe"):
        lab.carousel("node", "drain", drained.name, "--undo")
    lab.back_up()


def rosters(lab: Lab) -> None:
    """Witnesses are changed, old logs return with their old file, and the catalog is restored."""
    coordinators, (s1, s2, s3, s4) = lab.of("coordinator"), lab.of("storage")
    name_witnesses(lab, [s1, s2])
    lab.save_disks("coordinator")
    name_witnesses(lab, [s3, s4])
    time.sleep(SHORT_S)
    # Only the former witnesses can tell that these logs are old.
    with noted(lab.recorder, "storage", "all", "kill"):
        for machine in [*coordinators, s3, s4]:
            machine.stop()
        write_witnesses(lab, [s1, s2])
        for machine in coordinators:
            machine.save("current")
            machine.replace_disk("old")
            machine.start()
        lab.outage("old-file")
        for machine in coordinators:
            machine.stop()
            machine.replace_disk("current")
        write_witnesses(lab, [s3, s4])
        lab.mend()
    with noted(lab.recorder, "storage", "all", "kill"):
        for machine in (s3, s4):
            machine.stop()
        name_witnesses(lab, [s1, s2], gone=[s3, s4])
    restore_unheard(lab)
    time.sleep(SHORT_S)
    restore_unheard(lab)


def write_witnesses(lab: Lab, witnesses: list[Machine], gone: Sequence[Machine] = ()) -> None:
    """Edits the coordinators' files alone, as the manual allows."""
    lines = "".join(
        f"{key} = {[machine.name for machine in machines]}\n"
        for key, machines in (("witnesses", witnesses), ("gone_witnesses", gone))
    )
    for machine in lab.of("coordinator"):
        path = machine.cluster / "cluster.toml"
        path.write_text(lines + re.sub(r"(gone_)?witnesses = \[[^]]*]\n", "", path.read_text()))


def name_witnesses(lab: Lab, witnesses: list[Machine], gone: Sequence[Machine] = ()) -> None:
    for machine in lab.of("coordinator"):
        machine.stop()
    with noted(lab.recorder, "majority", "all", "witnesses"):
        write_witnesses(lab, witnesses, gone)
    lab.mend()


def restore_unheard(lab: Lab) -> None:
    """The leader's disk lacks no commit, but too few witnesses say so. Staged files must stay."""
    leader, path = lab.find("leader"), lab.cluster / f"{time.time_ns()}.tar"

    def restores() -> bool:
        with suppress(CalledProcessError):
            leader.carousel("restore", path, "--name", leader.name, "--data", leader.data, "--yes")
            return True
        return False

    def accepted() -> bool:
        with suppress(Unavailable):
            return restored.accept_all(lab.client)
        return False

    with noted(lab.recorder, "storage", "all", "restart"):
        for machine in sorted(lab.of("coordinator"), key=lambda one: one is leader):
            machine.stop()
        for machine in lab.of("storage"):
            machine.stop(signal.SIGTERM)
        with noted(lab.recorder, "majority", "all", "restore"):
            leader.carousel("backup", path, "--from-disk", leader.name, "--data", leader.data)
            assert not restores(), "a restore that no witness hears of must be refused"
            lab.of("storage")[0].start()
            until(restores, "a restore beside one of the two witnesses")
            for machine in {*lab.of("coordinator"), *lab.of("storage")} - {leader}:
                machine.start()
            time.sleep(SHORT_S)  # the others must not form a cluster without it
            leader.start()
            until(lambda: lab.on(CLIENTS, accepted), "the restore to be accepted")
    lab.mend()


def reads(lab: Lab) -> None:
    large = archive.LARGE_EVERY - 1
    scenes.bad_tape(lab, "bad-mount", FILES // 2)
    scenes.bad_tape(lab, "corrupt", large, FILES // 3, FILES // 2)
    scenes.bad_tape(lab, "short", large + archive.LARGE_EVERY, FILES // 2)
    scenes.bad_tape(lab, "unreadable", FILES // 2)


def drives(lab: Lab) -> None:
    """Tape sets the pace, so each fault comes in the middle of reads, with more of them queued."""
    for who in ("leader", "tape"):
        for how in ("kill", "stop", "pause", "cut", "power"):
            scenes.streaming(lab)
            lab.strike(who, how)


def outputs(lab: Lab) -> None:
    for scene in (scenes.full_areas, scenes.full_disks):
        with scenes.with_no_retries(lab, scene.__name__, range(1, FILES), scenes.TASK_S):
            scene(lab)


def retries(lab: Lab) -> None:
    faults = [
        ("s1", "kill"), ("s2", "wipe"), ("s3", "cut"), ("s4", "power"), ("s1", "rollback"),
        ("w1", "kill"), ("w2", "cut"), ("w1", "stop"), ("w2", "pause"), ("w1", "power"),
        ("leader", "kill"), ("all", "power"),
    ]  # fmt: skip
    each = FILES // len(faults)
    lab.save_disks("storage")
    with ExitStack() as campaigns:
        for number, (who, how) in enumerate(faults):
            files = range(1 + each * number, each * (number + 1))
            campaigns.enter_context(scenes.with_no_retries(lab, f"{how}-{who}", files, 1.0))
            if who == "all":
                blackout(lab, "power-all", never_back=[])
            else:
                lab.strike(who, how, WORKER_LOST_S if how in ("cut", "pause") else SHORT_S)


def stalls(lab: Lab) -> None:
    scenes.stall(lab, "no-workers", range(1, FILES, 5))
    scenes.stall(lab, "bad-release", range(FILES // 3, FILES * 2 // 3))
    scenes.stall(lab, "retrying", range(2, FILES, 2))
    scenes.held_tasks(lab, range(2, FILES, 2))
    scenes.stall(lab, "paused", range(3, FILES, 5))


def yields(lab: Lab) -> None:
    """The leader is killed while each campaign's time runs."""
    for how, step in (("failing-tasks", 2), ("paused", 3), ("bad-release", 2)):
        scenes.begin_holdup(lab, how, range(1, FILES, step))
        lab.strike("leader", "kill")
        scenes.end_holdup(lab, how)


def productions(lab: Lab) -> None:
    """Steps, redos, deliveries and notices are under way at each fault."""
    lab.save_disks("coordinator", "storage")
    for number, how in enumerate(("kill", "pause", "cut", "power", "wipe", "rollback")):
        lab.strike("leader", how)
        lab.strike(f"s{number % 4 + 1}", how)
    for how in ("kill", "pause"):
        lab.strike_service("store", how)
        lab.strike("w1", how)
    lab.strike("s3", "cut-coordinators", HOT_S)
    lab.strike("s4", "pause", HOT_S)
    blackout(lab, "power-all", never_back=[])


def backup(lab: Lab) -> None:
    """It is taken while a step is under way, and the productions go on."""

    def reading() -> bool:
        return any(c.reads and c.committed and not c.ended for c in lab.client.status().campaigns)

    until(reading, "a step to be under way")
    lab.back_up()


def gateway(lab: Lab) -> None:
    """Tape is behind a site's REST API."""
    lab.save_disks("tape")
    for how in ("kill", "pause", "cut", "power", "wipe", "rollback"):
        lab.strike("tape", how)
    for how in ("kill", "pause"):
        lab.strike_service("site", how)
        lab.strike("leader", how)
        lab.strike("s1", how)
    lab.strike("s2", "wipe")
    blackout(lab, "power-all", never_back=[])


def everything(lab: Lab) -> None:
    """Five coordinators, a site's REST API and productions together, under one of each fault."""
    lab.save_disks("coordinator", "storage", "tape")
    for number, how in enumerate(("kill", "pause", "cut", "power", "wipe", "rollback")):
        with lab.struck(lab.find("leader"), lab.find("follower"), how=how):
            time.sleep(SHORT_S)
        lab.strike(f"s{number % 4 + 1}", how)
    for who, how in (
        ("leader", "mute"), ("leader", "cut-storage"), ("s3", "cut-coordinators"),
        ("tape", "wipe"), ("tape", "cut"), ("w1", "power"), ("w2", "pause"),
    ):  # fmt: skip
        lab.strike(who, how)
    for service in ("store", "site"):
        lab.strike_service(service, "kill")
    stale_majority(lab, "old")
    blackout(lab, "power-all", never_back=[])
    lab.back_up()


def troubles(lab: Lab) -> None:
    """One each of the scenes of `retries`, `outputs` and `reads`."""
    with scenes.with_no_retries(lab, "no-retries", range(1, FILES // 3), 1.0):
        lab.strike("s1", "power")
        lab.strike("w1", "kill")
        scenes.full_disks(lab)
    scenes.bad_tape(lab, "corrupt", archive.LARGE_EVERY - 1, FILES // 2)


def pause(lab: Lab) -> None:
    """The last scene of `stalls`, at a site that makes each small order wait for its mount."""
    scenes.stall(lab, "paused", range(3, FILES, 5))


def stale_majority(lab: Lab, label: str | None) -> None:
    """A majority starts, and none of it has what was acknowledged last."""
    spoiled, *rest = lab.of("coordinator")
    current, behind = rest[::2], rest[1::2]
    for machine in behind:
        machine.stop()
    time.sleep(SHORT_S)
    for machine in [spoiled, *current]:
        machine.stop()
    spoiled.replace_disk(label)
    for machine in [spoiled, *behind]:
        machine.start()
    lab.outage("stale-majority")
    lab.mend()


def blackout(lab: Lab, how: str, never_back: list[Machine]) -> None:
    with ExitStack() as notes:
        for machine in lab.of("storage", "worker", "tape"):
            notes.enter_context(noted(lab.recorder, machine.kind, machine.name, "power"))
        with lab.powered_off(lab.of()):
            lab.outage(how)
        for machine in never_back:
            del lab.machines[machine.name]
        lab.mend()


def lose_two_disks(lab: Lab) -> None:
    """Past the assumptions, once the books are closed: what is gone must be called gone."""
    gone = lab.of("storage")[:2]
    for machine in gone:
        lab.on(machine, machine.stop)
    for machine in gone:
        machine.replace_disk(None)
        machine.start()
    scenes.losses(lab)


def restore(lab: Lab) -> None:
    """Once the books are closed, every coordinator's disk is lost, and the backup takes over."""

    def large_outputs() -> set[str]:
        listed = (lab.on(m, lambda m=m: [*map(str, m.large_outputs())]) for m in lab.of("storage"))
        return set().union(*listed)

    before = large_outputs()
    first, *_ = coordinators = lab.of("coordinator")
    for machine in coordinators:
        lab.on(machine, machine.stop)
    for machine in coordinators:
        machine.replace_disk(None)
    words = [lab.cluster / "catalog.tar", "--name", first.name, "--data", first.data]
    report = lab.on(first, lambda: first.carousel("restore", *words, "--yes", "--json"))
    for machine in coordinators:
        machine.start()
    lab.until_whole("the restored cluster")
    lab.recorder.add(
        "restore",
        lost_entries=json.loads(report)["lost_entries"],
        **lab.on(CLIENTS, lambda: restored.look(lab.client, lab.record)),
        collected=sorted(before - large_outputs()),
    )


PARTS = (
    {
        part.__name__: part
        for part in (
            crashes,
            partitions,
            crowd,
            relays,
            flaps,
            herd,
            aimed,
            storage,
            racks,
            others,
            outages,
            five,
            upkeep,
            rosters,
            reads,
            drives,
            outputs,
            retries,
            stalls,
            yields,
            productions,
            backup,
            everything,
            troubles,
            pause,
            pilots,
        )
    }
    | {"partial": partial.run, "weeks": weeks.run, "upgrade": upgrade.afterwards}
    | {"rolling": rolling.run}
    | dict.fromkeys(DIALECTS, gateway)
)
STALLING = {
    "options": [f"--pool={POOL}", f"--pool={scenes.EMPTY_POOL}"],
    "spare": scenes.SPARE_FILES,
}
SITES = {
    **{dialect: {"dialect": dialect} for dialect in DIALECTS},
    "productions": {"store": True},
    "backup": {"store": True},
    "upgrade": {"store": True},
    "rolling": {"store": True},
    "weeks": {"options": [weeks.RACKS], "store": True},
    "partial": {"options": [partial.CAP], "drive_bytes_per_s": partial.DRIVE_BYTES_PER_S},
    # 50 kB/s on the wall clock. A change of cartridge takes 11 s, and so outlasts a failover.
    "drives": {"options": [f"--cap={scaled(100)}", "--time-scale=10"], "drive_bytes_per_s": 5_000},
    "racks": {"options": ["--racks=a,a,b,c"]},
    "outputs": {"options": ["--output-size=15MB"]},
    "stalls": STALLING,
    "yields": STALLING,
    "pilots": {"options": STALLING["options"]},
    "pause": STALLING | {"dialect": "eos"},
    "troubles": {"dialect": "storm"},
    "everything": {"dialect": "dcache", "store": True},
}
# These break promises on purpose, so they come after the load and its polls have ended.
EPILOGUES = {
    "storage": lose_two_disks,
    "troubles": lose_two_disks,
    "upkeep": restore,
    "backup": restore,
    "upgrade": restore,
    "rolling": restore,
    "weeks": restore,
    "everything": restore,
}


# Those whose faults and scenes all work across machines.
FAR = [
    "crashes", "partitions", "storage", "racks", "outages", "five", "drives", "retries", "stalls",
    "productions", "partial", *DIALECTS, "everything", "troubles", "pause",
]  # fmt: skip


def names(part: str) -> list[str]:
    """Of the part's machines."""
    coordinators = 5 if part in ("five", "everything") else 3
    others = {"partial": partial.NAMES, "weeks": weeks.NAMES}.get(part, OTHERS)
    return [f"c{number + 1}" for number in range(coordinators)] + others


def files(part: str) -> int:
    return partial.FILES if part == "partial" else FILES


def run(lab: Lab, part: str, seed: int, faults: list[str]) -> None:
    """`faults` stand for those that the seed would draw. For `upgrade`, it is the old program."""
    schedule, site = PARTS[part], SITES.get(part, {})
    if part in ("partial", "weeks"):
        schedule = functools.partial(schedule, seed=seed, chosen=faults)
    if part == "rolling":
        schedule = functools.partial(schedule, seed=seed)
    if part == "upgrade":
        (lab.program,) = faults
    produce = []
    if site.get("store"):
        shared = [lab.cluster.parent / "delivered"] if lab.one_disk else []
        produce = ["--produce", *shared, f"s3://{services.BUCKET}"]

    def read_tapes() -> None:
        lab.recorder.add("tapes", sha256=archive.fingerprint(lab.library))

    with lab.running(**site), ExitStack() as clients:

        def begin_poll() -> None:
            clients.enter_context(checker(lab.record, "poll", lab.cluster))

        def begin_load() -> None:
            words = [lab.cluster, lab.files, seed, *produce]
            clients.callback(clients.enter_context(checker(lab.record, "load", *words)).wait)
            clients.callback((lab.record / "stop").touch)

        lab.on(lab.keeper, read_tapes)
        if part == "upgrade":
            clients.enter_context(upgrade.run(lab, seed, produce[1:], begin_poll))
        else:
            lab.on(CLIENTS, begin_poll)
        lab.on(CLIENTS, begin_load)
        played = lab.attempt(Lab.mend) and lab.attempt(schedule)
        lab.on(CLIENTS, clients.close)
        time.sleep(LAST_SAMPLE_S)
        if played and part in EPILOGUES:
            lab.attempt(EPILOGUES[part])
            time.sleep(LAST_SAMPLE_S)
    lab.on(lab.keeper, read_tapes)
