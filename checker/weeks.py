"""What ten weeks bring: renewed secrets, new addresses, an expired certificate and a lost rack.

Each scene follows docs/operating/upkeep.md. `unattended.py` judges them.
"""

import random
import shutil
import subprocess
import time
from contextlib import ExitStack, contextmanager
from datetime import timedelta
from pathlib import Path
from unittest import mock

from carousel.config import Site
from carousel.site import authority, credentials
from checker import access
from checker.lab import SHORT_S, Held, Lab
from checker.local import noted, until
from checker.machines import CAROUSEL, Machine

NAMES = ["s1", "s2", "s3", "s4", "s5", "s6", "tape", "tape2", "w1", "w2"]
RACKS = "--racks=a,a,b,b,c,c"
HERD = 400
OVERLAP_S = 100
RACK_LOST_S = 80


@contextmanager
def upkeep(lab: Lab, how: str) -> Held:
    """Record which processes end meanwhile without having been stopped."""
    with noted(lab.recorder, "upkeep", how, how):
        yield
        lab.mend()
    lab.recorder.add("exits", nodes=[m.name for m in lab.of() if m.has_exited])


def bundle_for(lab: Lab, machine: Machine) -> Path:
    target = machine.home / "bundle"
    shutil.rmtree(target, ignore_errors=True)
    lab.carousel("bundle", "worker" if machine.kind == "worker" else machine.name, "--to", target)
    return target


def note_refusal(lab: Lab, what: str, cause: str, *words: object) -> None:
    """Run a program that must be refused, in words that name the cause."""
    done = subprocess.run(["timeout", "60", *map(str, words)], capture_output=True, text=True)
    lab.recorder.add("refused", what=what, cause=cause, status=done.returncode, said=done.stderr)


def renew(lab: Lab, draw: random.Random) -> None:
    """The machines get their new files in any order. Then the overlap ends, and links are lost."""
    old = lab.cluster.parent / "old-operator"
    lab.carousel("bundle", "operator", "--to", old)
    with upkeep(lab, "renew"):
        lab.carousel("renew", "all", f"--overlap={OVERLAP_S}s", "--yes")
        ends_at = time.monotonic() + OVERLAP_S
        for machine in draw.sample(lab.of(), len(lab.of())):
            secrets = bundle_for(lab, machine) / "secrets"
            shutil.copytree(secrets, machine.cluster / "secrets", dirs_exist_ok=True)
        until(lambda: has_alarm(lab, "old tokens"), "a warning of the overlap's end")
        time.sleep(max(ends_at - time.monotonic(), 0) + SHORT_S)
        for who in ("leader", "s1", "tape"):
            lab.strike(who, "restart", 0)
    note_refusal(lab, "an old bundle", "expired", CAROUSEL, "status", "--cluster", old)


def has_alarm(lab: Lab, words: str) -> bool:
    return any(words in alarm for alarm in lab.client.status().alarms)


def expire(lab: Lab) -> None:
    """A storage node's certificate nears its end, passes it, and is renewed."""
    node = lab.find("s3")

    def hand_over() -> None:
        folder = f"secrets/{node.name}"
        shutil.copytree(lab.cluster / folder, node.cluster / folder, dirs_exist_ok=True)

    with noted(lab.recorder, node.kind, node.name, "expire"):
        for days, words in ((13, "expires at"), (-1, "expired at")):
            with mock.patch.object(authority, "LIFETIME", timedelta(days=days)):
                credentials.renew(Site(lab.cluster), node.name)  # no command makes such a one
            hand_over()
            said = f"certificate of {node.name} {words}"
            until(lambda said=said: has_alarm(lab, said), f"an alarm: {said}")
        time.sleep(3 * SHORT_S)
        lab.carousel("renew", node.name, "--yes")
        hand_over()
        until(lambda: not has_alarm(lab, "certificate"), "the alarm to clear")
        lab.mend()


def move(lab: Lab, coordinator: Machine) -> None:
    """Only the coordinators get the new cluster.toml."""
    kind = coordinator.kind
    with noted(lab.recorder, kind, coordinator.name, "move"), lab.moved(coordinator, [kind]):
        lab.mend()


def move_all(lab: Lab) -> None:
    with upkeep(lab, "move"):
        for coordinator in lab.of("coordinator"):
            move(lab, coordinator)
        lab.strike("leader", "kill", 0)
    for machine in lab.of():
        shutil.copy(lab.cluster / "cluster.toml", machine.cluster)


def lose_rack(lab: Lab) -> None:
    """It has the leader, the tape service on duty and two of the six storage nodes.

    It loses power, and comes back with empty disks once its nodes have been written off.
    """
    leader, services = lab.find("leader"), lab.client.status().tape.services
    place = 2 * lab.of("coordinator").index(leader)
    storage = lab.of("storage")[place : place + 2]
    assert {node.name for node in storage} & set(access.config(lab.cluster)["witnesses"])
    rack = [leader, *storage, *(lab.find(one.name) for one in services if one.state == "on_duty")]
    with upkeep(lab, "rack"), ExitStack() as notes:
        for machine in rack:
            notes.enter_context(noted(lab.recorder, machine.kind, machine.name, "wipe"))
        with lab.powered_off(rack):
            time.sleep(RACK_LOST_S)
        for machine in rack:
            machine.replace_disk(None)
        lab.mend()


def run(lab: Lab, seed: int, chosen: list[str]) -> None:
    """`chosen` names the scenes to play, if not all."""

    def is_linked() -> bool:
        return sum(pool.workers for pool in lab.client.status().pools) >= HERD + len(workers)

    workers, draw = lab.of("worker"), random.Random(seed)
    workers[0].add_herd(HERD)
    scenes = {"renew": lambda lab: renew(lab, draw), "move": move_all}
    scenes |= {"expire": expire, "rack": lose_rack}
    for name in chosen or draw.sample(list(scenes), len(scenes)):
        until(is_linked, "the herd")
        scenes[name](lab)
    lab.back_up()
