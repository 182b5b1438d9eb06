"""Partial, one-way, slow and combined faults, drawn at random and timed by `times.py`."""

import os
import random
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from functools import partial

from checker.lab import Lab, both_ways, scaled
from checker.local import noted, until
from checker.machines import CLIENTS, Machine
from checker.scenes import hot_file_age_s

NAMES = [*(f"s{number + 1}" for number in range(12)), "tape", "tape2", "w1", "w2", "w3"]
FILES = 3_000
CAP = f"--cap={scaled(24)}"
DRIVE_BYTES_PER_S = 2_500  # 1 MB/s on the wall clock, so that tape is a little ahead of the slots
FAULTS = 10
CALM_S = 10
BRIEF_S, LASTING_S = 7, 30
SLOW_BYTES_PER_S = 250_000
LOSS_PERCENT = 5
OVERLOAD_CORES = 2  # for all the nodes, which would use about six
FAILOVER_GAP_S = 12

# Whom each kind of machine talks to.
PEERS = {
    "leader": ["worker", "tape", "clients", "storage", "coordinator", "tape+clients"],
    "storage": ["worker", "tape", "coordinator", "storage"],
    "worker": ["storage", "coordinator"],
    "tape": ["coordinator", "storage"],
    "follower": ["worker", "tape", "clients", "storage", "coordinator"],
}
OWN = {
    "leader": ["kill", "pause", "hang", "slow-disk", "slow-net"],
    "storage": ["kill", "pause", "hang", "slow-disk", "slow-net"],
    "worker": ["kill", "pause", "hang", "slow-disk", "slow-net"],
    "tape": ["kill", "pause", "hang", "slow-net"],
    "follower": ["kill", "pause", "hang", "slow-disk", "slow-net"],
}
WEIGHTS = {"storage": 4, "leader": 3, "worker": 2, "tape": 2, "follower": 1}


def draw(rng: random.Random) -> str:
    """A fault, as `WHO:HOW` for each machine that it strikes, joined by commas."""

    def one(who: str) -> str:
        if rng.random() < 0.5:
            return f"{who}:{rng.choice(OWN[who])}"
        return f"{who}:{rng.choice(['cut', 'mute', 'deaf'])}-{rng.choice(PEERS[who])}"

    chance = rng.random()
    if chance < 0.1:
        return f"all:{rng.choice(['loss', 'overload'])}"
    if chance < 0.3:
        return f"{one('storage')},leader:{rng.choice(['kill', 'pause', 'failovers'])}"
    return one(*rng.choices(list(WEIGHTS), list(WEIGHTS.values())))


def run(lab: Lab, seed: int, chosen: list[str]) -> None:
    """`chosen` replaces the draw. Each may end in `@SECONDS`."""
    rng = random.Random(seed)
    drawn = [f"{draw(rng)}@{rng.choice([BRIEF_S, LASTING_S, LASTING_S])}" for _ in range(FAULTS)]
    lab.recorder.add("timed")
    for fault in chosen or drawn:
        time.sleep(CALM_S)
        parts, _, seconds = fault.partition("@")
        victims = [(_victim(lab, rng, who), how) for who, how in map(_split, parts.split(","))]
        with ExitStack() as notes:
            for machine, how in victims:
                kind, name = (machine.kind, machine.name) if machine else ("network", "all")
                notes.enter_context(noted(lab.recorder, kind, name, how))
            with ExitStack() as faults:
                until_s = time.monotonic() + float(seconds or LASTING_S)
                for machine, how in victims:
                    faults.enter_context(_holding(lab, machine, how, until_s))
                time.sleep(max(until_s - time.monotonic(), 0))
                lab.recorder.add("lifted")
            lab.mend()


def _split(part: str) -> tuple[str, str]:
    who, _, how = part.partition(":")
    return who, how


def _victim(lab: Lab, rng: random.Random, who: str) -> Machine | None:
    if who == "all":
        return None
    if who in ("leader", "follower"):
        return lab.find(who)
    if who == "tape":
        return lab.machines[lab.on(CLIENTS, partial(_on_duty, lab))]
    machines = lab.of(who)
    rng.shuffle(machines)
    if who == "storage":
        return max(machines, key=lambda node: lab.on(node, partial(hot_file_age_s, node)))
    return machines[0]


def _on_duty(lab: Lab) -> str:
    return next(each.name for each in lab.client.status().tape.services if each.state == "on_duty")


def _holding(lab: Lab, machine: Machine | None, how: str, until_s: float) -> AbstractContextManager:
    if machine is None:
        return lab.network.losing(LOSS_PERCENT) if how == "loss" else _overloaded(lab)
    way, _, kinds = how.partition("-")
    if way in ("cut", "mute", "deaf"):
        peers = [peer for peer in (*lab.of(), CLIENTS) if peer.kind in kinds.split("+")]
        links = both_ways(machine, [peer for peer in peers if peer is not machine])
        kept = {"cut": links, "mute": links[: len(links) // 2], "deaf": links[len(links) // 2 :]}
        return lab.network.dropping(kept[way])
    ways: dict[str, Callable[[], AbstractContextManager]] = {
        "hang": machine.frozen,
        "slow-disk": machine.stuttering,
        "slow-net": partial(lab.network.throttling, machine, SLOW_BYTES_PER_S),
        "failovers": partial(_failovers, lab, machine, until_s),
    }
    return ways[how]() if how in ways else lab.holding(machine, how)


@contextmanager
def _overloaded(lab: Lab) -> Iterator[None]:
    with ExitStack() as stack:
        for machine in lab.of():
            stack.enter_context(machine.confined(sorted(os.sched_getaffinity(0))[:OVERLOAD_CORES]))
        yield


@contextmanager
def _failovers(lab: Lab, leader: Machine, until_s: float) -> Iterator[None]:
    """One leader after another is killed, each once the last has rejoined."""

    def rejoined() -> bool:
        return all(c.role in ("leader", "follower") for c in lab.client.status().coordinators)

    while True:
        leader.stop()
        time.sleep(FAILOVER_GAP_S / 4)
        leader.start()
        if lab.on(CLIENTS, lambda: time.monotonic() + FAILOVER_GAP_S > until_s):
            break
        time.sleep(FAILOVER_GAP_S * 3 / 4)
        lab.on(CLIENTS, lambda: until(rejoined, "the last leader to rejoin"))
        leader = lab.find("leader")
    yield
