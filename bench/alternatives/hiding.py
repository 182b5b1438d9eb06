"""Ways to keep a folder from a command that runs as the same user, and what each one breaks.

python bench/alternatives/hiding.py     (not as root)
"""

import asyncio
import ctypes
import os
import statistics
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from carousel.worker.orders import Order
from carousel.worker.processes import Processes

RUNS = 300
CREATE_RULESET, ADD_RULE, RESTRICT_SELF, PR_SET_NO_NEW_PRIVS = 444, 445, 446, 38
READ_FILE, PATH_BENEATH = 1 << 2, 1
# Each exits with 0 if it can. $0 is the secrets' folder.
PROBES = {
    "reads the token": 'cat "$0/token"',
    "starts a container": "unshare -Urm mount -t tmpfs none /mnt",
    "reads a new file in /tmp": 'cd "${0%/*/*}"; echo > $$.x; cat $$.x',
}
PID_NAMESPACE = ["unshare", "--map-current-user", "--pid", "--fork", "--kill-child"]


def enter_landlock(secrets):
    """Landlock can only allow, so this allows everything beside the way to the folder."""
    libc, access = ctypes.CDLL(None), struct.pack("Q", READ_FILE)
    ruleset = libc.syscall(CREATE_RULESET, access, len(access), 0)
    way = [secrets, *secrets.parents]
    for path in {path for folder in way[1:] for path in folder.iterdir()} - {*way}:
        if not path.is_symlink():
            handle = os.open(path, os.O_PATH)
            libc.syscall(ADD_RULE, ruleset, PATH_BENEATH, access + struct.pack("i", handle), 0)
    libc.prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
    if libc.syscall(RESTRICT_SELF, ruleset, 0):
        raise SystemExit("this kernel has no Landlock")


async def measure(way, secrets, scratch):
    """The Landlock domain and the PID namespace hold the whole worker, so a task pays little."""
    if way == "landlock":
        enter_landlock(secrets)
    processes = Processes(scratch, "bench")
    if way.startswith("mounts"):
        await processes.hide([secrets])

    async def run(*argv):
        return await processes.run(Order([*argv], "/", dict(os.environ), None, None, None))

    pid = (await run("sh", "-c", "echo $$")).tail.strip()
    able = [(await run("sh", "-c", script, str(secrets))).status == 0 for script in PROBES.values()]
    times = []
    for _ in range(RUNS):
        began = time.perf_counter()
        await run("true")
        times.append(time.perf_counter() - began)
    await processes.close()
    print(pid, f"{1_000 * statistics.median(times):.1f}", *able)


async def main():
    print("way | ms a run |", " | ".join(PROBES), "| $$ differs between two workers")
    for way in ("nothing", "landlock", "mounts", "mounts and a PID namespace"):
        with tempfile.TemporaryDirectory() as folder:
            (secrets := Path(folder) / "cluster/secrets").mkdir(parents=True)
            (secrets / "token").touch()
            command = [*PID_NAMESPACE, "--mount-proc"] * ("PID" in way)
            command += [sys.executable, __file__, way, str(secrets), f"{folder}/scratch"]
            rows = []
            for _ in range(2):
                child = await asyncio.create_subprocess_exec(*command, stdout=subprocess.PIPE)
                rows.append((await child.communicate())[0].decode().split())
                for litter in Path(folder).glob("*.x"):
                    litter.unlink()
        print(way, *rows[0][1:], rows[0][0] != rows[1][0], sep=" | ")


if __name__ == "__main__":
    asyncio.run(measure(sys.argv[1], *map(Path, sys.argv[2:])) if sys.argv[1:] else main())
