"""One `submit` of campaigns that each send under 20 MB is refused for ever where the coordinator has 400 MB free.

The lobby is bounded by 1/8 of the free room, so the submission's later files push out its first.
The answer is "send it again", which never helps. --control has a 4 GB disk
"""

import json
import os
import subprocess

import _kit as kit
import rig


def scene(c, trigger):
    run = c.run
    c.write("raw/f", "f")
    run("init", "--cap", "1MB", "--port", 0, "--coordinators", 1, "--slots", 1)
    d = c.data("c1")
    subprocess.run(
        f"mv {d} {d}.0 && mkdir {d} && mount -t tmpfs -o size={'400M' if trigger else '4G'} x {d} && cp -a {d}.0/. {d}",
        shell=True,
        check=True,
    )
    try:
        run("library", "ingest", "raw")
        run("up")
        run("inventory", "add", "cluster/raw.csv")
        for n in "abc":
            c.write(f"{n}.bin", os.urandom(19_000_000))
            c.write(
                f"{n}.toml",
                f'name="{n}"\ncommand={json.dumps(rig.COPY)}\nsend=["{n}.bin"]\ninputs.datasets=["raw"]\n',
            )
        tries = [run("submit", "a.toml", "b.toml", "c.toml", must=False) for _ in range(3)]
        if tries[-1].returncode:
            return f"exits {[t.returncode for t in tries]}: {kit.text(tries[-1])}"
    finally:
        subprocess.run(["umount", "-l", d])


rig.main(scene)
