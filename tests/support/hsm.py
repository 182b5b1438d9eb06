"""A folder that behaves as an HSM does: a file that is not online is a stub of its size.

While it has a file `queues`, a recall waits for `serve`, and cannot be cancelled.
While it has a file `blocks`, the stage command waits, and the poll says `offline`.
"""

import os
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from carousel.config import CommandsConfig
from carousel.site import init
from tests.support.clusters import Shell

SCRIPT = """#!/bin/sh
here=$(dirname "$0") verb=$1; shift
for path; do
    name=${path##*/}
    case $verb in
    poll)
        if [ -e "$here/waiting/$name" ]; then echo waiting
        elif [ -e "$here/online/$name" ]; then echo online
        else echo offline; fi ;;
    stage)
        while [ -e "$here/blocks" ]; do : > "$here/blocked/$$"; sleep 0.05; done
        if [ -e "$here/queues" ]; then touch "$here/waiting/$name"
        else cat "$here/tape/$name" 1<> "$path"; touch "$here/online/$name"; fi ;;
    release)
        [ ! -e "$here/stuck/$name" ] || { : > "$here/refused"; echo $name is busy >&2; exit 1; }
        fallocate -p -l 1G "$path"; rm -f "$here/online/$name" ;;
    esac
    [ $verb = poll ] || echo $verb $name >> "$here/calls"
done
"""


class Hsm:
    def __init__(self, folder: Path, contents: dict[str, bytes]) -> None:
        self.folder, self.root = folder, folder / "root"
        for name in ("root", "tape", "online", "waiting", "stuck", "blocked"):
            (folder / name).mkdir(parents=True)
        (folder / "calls").touch()
        (script := folder / "hsm").write_text(SCRIPT)
        script.chmod(0o755)
        for name, data in contents.items():
            (folder / "tape" / name).write_bytes(data)
            (self.root / name).touch()
            os.truncate(self.root / name, len(data))
        verbs = {f"{verb}_command": [str(script), verb] for verb in ("stage", "poll", "release")}
        costs = {"poll_s": 0.05, "mount_s": 0.1, "unmount_s": 0, "locate_s": 0, "mount_age_s": 0}
        self.config = CommandsConfig(
            root=str(self.root), root_is_buffer=True, staged_bytes=10**12, **verbs, **costs
        )

    def bring_online(self, name: str) -> str:
        (self.root / name).write_bytes((self.folder / "tape" / name).read_bytes())
        (self.folder / "online" / name).touch()
        return str(self.root / name)

    def waiting(self) -> list[str]:
        return sorted(os.listdir(self.folder / "waiting"))

    def blocked(self) -> list[str]:
        """Return the ids of the processes that have waited for `blocks` to go."""
        return os.listdir(self.folder / "blocked")

    def serve(self) -> None:
        for name in self.waiting():
            self.bring_online(name)
            (self.folder / "waiting" / name).unlink()

    def most_bytes(self) -> int:
        """Return the most that was ever recalled and not yet released."""
        held, most = dict[str, int](), 0
        for verb, name in map(str.split, (self.folder / "calls").read_text().splitlines()):
            held[name] = (self.root / name).stat().st_size * (verb == "stage")
            most = max(most, sum(held.values()))
        return most

    def evict(self, name: str) -> None:
        """As the site does when it needs room, whoever has the file open."""
        (self.folder / "online" / name).unlink()
        before = (path := self.root / name).stat()
        os.truncate(path, 0)
        os.truncate(path, before.st_size)
        os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))

    def online(self) -> list[str]:
        return sorted(os.listdir(self.folder / "online"))

    def calls(self, verb: str) -> list[str]:
        lines = (line.split() for line in (self.folder / "calls").read_text().splitlines())
        return [name for called, name in lines if called == verb]


def start_on_hsm(carousel: Shell, raw: dict[str, bytes], *options: object, **keys: Any) -> Hsm:
    """Make a cluster, and its inventory in cluster/raw.csv. The `keys` are for [tape]."""
    hsm = Hsm(carousel.folder / "site", raw)
    carousel.init(*options)
    init.save(
        carousel.site.folder, replace(carousel.site.cluster, tape=replace(hsm.config, **keys))
    )
    rows = (f"/{name},T{n % 3},{n},{len(data)}\n" for n, (name, data) in enumerate(raw.items()))
    (carousel.folder / "cluster/raw.csv").write_text("file,cartridge,order,size\n" + "".join(rows))
    return hsm
