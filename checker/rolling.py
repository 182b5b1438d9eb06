"""A later release is rolled out, back and out again while nodes fail, and while people sign in.

The steps are those of docs/operating/upkeep.md. The later release is this source with a further
record, message and fields.
"""

import shlex
import signal
import subprocess
import time

from carousel.errors import CarouselError
from carousel.protocol.commands import DrainWorker, FinishUpgrade
from checker.lab import SHORT_S, Lab
from checker.local import noted
from checker.machines import CAROUSEL, Machine
from checker.people import People, signing_in
from checker.weeks import note_refusal, upkeep
from tests.support import later_release

NEW_FEATURE = DrainWorker(host="label", reason="only the later release records this")
HUNG_ISSUER_S = 15  # longer than a coordinator waits for it


def build_later(lab: Lab) -> str:
    folder = lab.cluster.parent / "later"
    words = shlex.join(later_release.build(folder))
    subprocess.run([*shlex.split(words), "--version"], check=True, capture_output=True)
    (program := folder / "carousel.sh").write_text(f'#!/bin/sh\nexec {words} "$@"\n')
    program.chmod(0o755)
    return str(program)


def install(lab: Lab, machine: Machine, program: str) -> None:
    with noted(lab.recorder, machine.kind, machine.name, "restart"), upkeep(lab, "roll"):
        machine.stop(signal.SIGTERM)
        machine.program = program


def install_and_strike(lab: Lab, machine: Machine, program: str, how: str) -> None:
    """The leader's fault comes as the node starts with this release."""
    leader = lab.find("leader")
    with noted(lab.recorder, machine.kind, machine.name, "restart"):
        machine.stop(signal.SIGTERM)
        machine.program = program
        machine.start()
        if machine.kind == "coordinator":  # of which only one may be away at a time
            lab.until_whole(f"{machine.name} to be back")
        lab.strike(leader.name, how)


def lead_with(lab: Lab, program: str, how: str) -> None:
    """Strike the leader until one of this release leads."""
    while lab.find("leader").program != program:
        lab.strike("leader", how)


def require_refusal(lab: Lab, command: DrainWorker | FinishUpgrade, cause: str) -> None:
    try:
        said, status = lab.client.command(command).message, 0
    except CarouselError as error:
        said, status = str(error), 1
    lab.recorder.add("refused", what=repr(command), cause=cause, status=status, said=said)


def strike_the_issuer(lab: Lab, people: People) -> None:
    with noted(lab.recorder, "service", "issuer", "pause"), people.issuer.paused():
        time.sleep(HUNG_ISSUER_S)
    with noted(lab.recorder, "service", "issuer", "new-keys"):
        people.issuer.stop()
        lab.strike("leader", "kill")
        people.issuer.start()
        people.register()
    time.sleep(SHORT_S)


def roll_out(lab: Lab, later: str) -> None:
    """Each kind of node meets a change of leader, and leaders of both releases take turns."""
    for name in ("s1", "s2"):
        install(lab, lab.find(name), later)
    for name, how in (("s3", "kill"), ("s4", "cut"), ("tape", "pause")):
        install_and_strike(lab, lab.find(name), later, how)
    with lab.struck(worker := lab.find("w2"), how="restart"):  # w1 stays, as a pilot would
        worker.program = later
    install(lab, lab.find("follower"), later)
    lead_with(lab, later, "kill")
    require_refusal(lab, NEW_FEATURE, "upgrade finish")
    require_refusal(lab, FinishUpgrade(), "runs another release")
    lab.strike("follower", "wipe")  # the earlier release reads all that the later has written
    lab.strike("leader", "cut")
    leader = lab.find("leader")
    for machine in sorted(lab.of("coordinator"), key=lambda it: it is leader):
        if machine.program != later:
            install(lab, machine, later)


def go_back(lab: Lab, later: str) -> None:
    install_and_strike(lab, lab.find("follower"), CAROUSEL, "pause")
    lead_with(lab, CAROUSEL, "kill")
    for machine in [*lab.of("coordinator"), lab.find("s1"), lab.find("tape")]:
        if machine.program == later:
            install(lab, machine, CAROUSEL)


def finish(lab: Lab, later: str) -> None:
    """`upgrade finish` waits for every coordinator. Afterwards none can go back."""
    for machine in lab.of("storage", "tape", "coordinator"):
        if machine.program != later:
            install(lab, machine, later)
    with lab.struck(lab.find("follower"), how="cut"):
        require_refusal(lab, FinishUpgrade(), "does not answer")
    with lab.struck(lab.find("leader"), how="pause"):
        require_refusal(lab, FinishUpgrade(), "does not answer")
    with upkeep(lab, "finish"):
        assert lab.client.command(FinishUpgrade()).changed
    lab.strike("leader", "power")
    assert lab.client.command(NEW_FEATURE).changed
    lab.strike("leader", "wipe")
    with lab.struck(machine := lab.find("follower"), how="stop"):
        words = [machine.name, "--data", machine.data, "--cluster", machine.cluster]
        note_refusal(lab, "going back", "newer release", CAROUSEL, machine.kind, *words)


def run(lab: Lab, seed: int) -> None:
    later = build_later(lab)
    with signing_in(lab, seed) as people:
        lab.back_up(0)
        roll_out(lab, later)
        strike_the_issuer(lab, people)
        go_back(lab, later)
        finish(lab, later)
    lab.recorder.add("exits", nodes=[machine.name for machine in lab.of() if machine.has_exited])
