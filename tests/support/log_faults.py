"""Ways to fault one coordinator of a farm. Each returns how to undo it."""

import asyncio
import random
import signal
import time
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path

from tests.support.log_farm import Farm

Undo = Callable[[], Awaitable[None]]
Fault = Callable[[Farm, str], Awaitable[Undo]]


def _stop(how: int) -> Fault:
    async def fault(farm: Farm, name: str) -> Undo:
        await farm.stop(name, how=how)
        return lambda: farm.start(name)

    return fault


def _signal(how: int, *parts: str) -> Fault:
    async def fault(farm: Farm, name: str) -> Undo:
        async def undo() -> None:
            farm.send(signal.SIGCONT, *(name + part for part in parts))

        farm.send(how, *(name + part for part in parts))
        return undo

    return fault


def _cut(*parts: str, mute: bool = True, deaf: bool = True) -> Fault:
    async def fault(farm: Farm, name: str) -> Undo:
        async def undo() -> None:
            farm.cut.clear()

        farm.isolate([name + part for part in parts], mute, deaf)
        return undo

    return fault


async def _cut_from_witnesses(farm: Farm, name: str) -> Undo:
    async def undo() -> None:
        farm.cut.clear()

    farm.cut |= {(name, witness) for witness in farm.rig.witnesses}
    return undo


SIGNALS: dict[str, Fault] = {
    "stop": _stop(signal.SIGTERM),
    "kill": _stop(signal.SIGKILL),
    "kill its member": _signal(signal.SIGKILL, "/etcd"),
    "pause": _signal(signal.SIGSTOP, ""),
    "pause its member": _signal(signal.SIGSTOP, "/etcd"),
    "pause both": _signal(signal.SIGSTOP, "", "/etcd"),
}
PARTITIONS: dict[str, Fault] = {
    "cut off": _cut("", "/etcd"),
    "mute": _cut("", "/etcd", deaf=False),
    "deaf": _cut("", "/etcd", mute=False),
    "its member is mute": _cut("/etcd", deaf=False),
    "its member is deaf": _cut("/etcd", mute=False),
    "cut from the witnesses": _cut_from_witnesses,
}


async def storm(farm: Farm, draw: random.Random, seconds: float) -> None:
    """Fault any number of nodes at once, and undo it all at the end.

    Disks are lost only as the promises allow: a minority of the coordinators' and one witness's.
    """
    kinds = list((SIGNALS | PARTITIONS).values())
    shaky = [*draw.sample(farm.names, len(farm.names) // 2), draw.choice(farm.rig.witnesses)]
    copied: set[str] = set()
    undos: dict[str, Undo] = {}

    async def restart(name: str) -> None:
        if name in shaky:
            ways = [farm.rig.copy_disk, farm.rig.wipe, *[farm.rig.roll_back] * (name in copied)]
            way = draw.choice(ways)
            if farm.site.data(name).exists():
                way(name)
                copied.update([name] if way == farm.rig.copy_disk else [])
        if name in farm.names:
            await farm.start(name)
        else:
            farm.rig.start(name)

    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        name = draw.choice([*farm.names, *farm.names, *farm.rig.witnesses])
        if undos and (name in undos or draw.random() < 0.4):
            await undos.pop(name if name in undos else draw.choice(sorted(undos)))()
        elif name not in farm.names:
            await farm.rig.stop(name)
            undos[name] = partial(restart, name)
        elif draw.random() < 0.4:
            await farm.stop(name)
            await farm.until(partial(is_gone, farm.members.get(name)))
            undos[name] = partial(restart, name)
        else:
            undos[name] = await draw.choice(kinds)(farm, name)
        await asyncio.sleep(draw.choice((0.05, 0.3, 1, 2, 4)))
    for undo in undos.values():
        await undo()


def is_gone(pid: int | None) -> bool:
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].startswith("Z")
    except OSError:
        return True
