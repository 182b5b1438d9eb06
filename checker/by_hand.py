"""Runs each payload by hand and on a cluster whose workers are suspended, and compares the bytes.

The payloads make large, unbuffered writes to pipes, and never look at how much was taken.
"""

import contextlib
import hashlib
import json
import os
import random
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

from carousel.client import Client
from carousel.net import ports
from checker import archive
from checker.local import PATIENCE_S, Site, until
from checker.record import Recorder

PAYLOADS = 8
SUSPENSIONS = 6  # fewer than a task may be handed back
WRITER = """import os, random, subprocess, sys
dice = random.Random(open(os.environ["CAROUSEL_INPUT"], "rb").read())
for _ in range(int(sys.argv[1])):
    child = sys.argv[2:] and subprocess.Popen(sys.argv[2:])
    os.write(1, dice.randbytes(300_000))
    child and child.wait()
"""
CHILDREN = ("", "true", "sleep 0.01")
SLOW_READER = "dd bs=32 status=none"
SHAPES = (
    'WRITER | SLOW | cksum > "$CAROUSEL_OUTPUT/out"',
    'WRITER | SLOW | gzip -1n > "$CAROUSEL_OUTPUT/out"',
    'SLOW < <(WRITER) > "$CAROUSEL_OUTPUT/out"',
    'exec 3> "$CAROUSEL_OUTPUT/out"; WRITER | SLOW | tee /dev/fd/3 | cksum',
    'mkfifo f; WRITER > f & SLOW < f > "$CAROUSEL_OUTPUT/out"; wait',
)


def draw(dice: random.Random, writer: Path) -> str:
    words = f"{sys.executable} {writer} {dice.randrange(10, 20)} {dice.choice(CHILDREN)}"
    return dice.choice(SHAPES).replace("SLOW", SLOW_READER).replace("WRITER", words)


def digest(folder: Path) -> list[str]:
    return [hashlib.sha256(file.read_bytes()).hexdigest() for file in folder.rglob("out")]


def by_hand(script: str, raw: Path, folder: Path) -> list[str]:
    folder.mkdir(parents=True)
    env = os.environ | {"CAROUSEL_INPUT": str(raw), "CAROUSEL_OUTPUT": str(folder)}
    subprocess.run(["bash", "-ec", script], cwd=folder, env=env, check=True, stdout=sys.stderr)
    return digest(folder)


def family(site: Site) -> list[int]:
    """List the processes of the site's workers, and all that they have started."""
    found = [int(file.read_text().split()[0]) for file in site.cluster.glob("run/w*.pid")]
    for pid in found:
        with contextlib.suppress(OSError):
            for file in Path(f"/proc/{pid}/task").glob("*/children"):
                found += map(int, file.read_text().split())
    return found


def is_writing(pid: int) -> bool:
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/comm").read_text() == "dd\n"
    return False


def suspend(pids: list[int], dice: random.Random) -> None:
    for number in (signal.SIGTSTP, signal.SIGSTOP, signal.SIGCONT)[dice.randrange(2) :]:
        for pid in dice.sample(pids, len(pids)):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)
        time.sleep(dice.random() / 10)


def run(recorder: Recorder, folder: Path, seed: int) -> None:
    site, dice, raw = Site(recorder, folder), random.Random(seed), archive.write(folder, 1)
    (writer := folder / "writer.py").write_text(WRITER)
    scripts = {f"p{number}": draw(dice, writer) for number in range(PAYLOADS)}
    site.carousel("init", f"--port={ports.claim_block().start}", "--coordinators=1", "--slots=4")
    site.carousel("library", "ingest", raw)
    with contextlib.ExitStack() as stack:
        stack.callback(site.carousel, "down")
        site.carousel("up")
        site.carousel("inventory", "add", site.cluster / f"{archive.DATASET}.csv")
        client = stack.enter_context(Client(site.cluster, patience_s=PATIENCE_S))
        for name, script in scripts.items():
            keys = {"name": name, "script": script, "trace_processes": dice.random() < 0.8}
            lines = (f"{key} = {json.dumps(value)}\n" for key, value in keys.items())
            (file := folder / f"{name}.toml").write_text("".join(lines) + 'inputs.files = ["*"]')
            client.submit(file)

        def have_ended() -> bool:
            return not any(campaign.open for campaign in client.status().campaigns)

        for _ in range(SUSPENSIONS):
            until(lambda: any(map(is_writing, family(site))) or have_ended(), "a payload")
            suspend(family(site), dice)
        site.carousel("wait", *scripts, f"--timeout={2 * PATIENCE_S}")
        (file,) = filter(Path.is_file, raw.rglob("*"))
        for name, script in scripts.items():
            site.carousel("outputs", name, "--fetch", fetched := folder / "fetched" / name)
            wanted = by_hand(script, file, folder / "by-hand" / name)
            recorder.add("by_hand", script=script, wanted=wanted, committed=digest(fetched))


def broken(rows: list[dict]) -> Iterator[str]:
    runs = [row for row in rows if row["kind"] == "by_hand"]
    if len(runs) != PAYLOADS:
        yield f"{len(runs)} of {PAYLOADS} payloads were compared"
    for row in runs:
        if not row["wanted"] or row["committed"] != row["wanted"]:
            yield f"other bytes than by hand: {row['script']}"


def report(rows: list[dict]) -> int:
    problems = list(broken(rows))
    print("by hand:", "BROKEN" if problems else "kept", *(f"\n    {text}" for text in problems))
    return int(bool(problems))
