"""A real cluster, driven as a user drives it: by the `carousel` command, from a working folder."""

import json
import os
import random
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from carousel.config import Site
from carousel.net import ports
from carousel.site import credentials, init
from carousel.site.local import CAROUSEL, LocalCluster

GZIP = ["gzip", "-c", "{input}", ">", "{input_name}.gz"]


class Shell:
    def __init__(self, folder: Path, command: Sequence[str] = CAROUSEL) -> None:
        self.folder, self.command = folder, command

    def run(self, *words: object, status: int = 0) -> subprocess.CompletedProcess[str]:
        done = subprocess.run(
            [*self.command, *map(str, words)],
            cwd=self.folder,
            env={name: value for name, value in os.environ.items() if name != "CAROUSEL_CLUSTER"},
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
        )
        assert done.returncode == status, f"{words}:\n{done.stdout}\n{done.stderr}"
        assert "Traceback" not in done.stderr, done.stderr
        return done

    def __call__(self, *words: object, status: int = 0) -> str:
        """All that it printed."""
        done = self.run(*words, status=status)
        return done.stdout + done.stderr

    def json(self, *words: object, status: int = 0) -> Any:
        at = words.index("--") if "--" in words else len(words)
        return json.loads(self.run(*words[:at], "--json", *words[at:], status=status).stdout)

    def init(self, *options: object) -> str:
        """On ports that this process keeps from other tests, which `--port 0` could not."""
        return self("init", "--port", ports.claim_block().start, *options)

    def campaign(self, name: str, command: list[str], inputs: dict[str, Any], **keys: Any) -> str:
        table = {"name": name, "command": command, **keys, "inputs": inputs}
        (self.folder / f"{name}.toml").write_bytes(msgspec.toml.encode(table))
        return f"{name}.toml"

    @property
    def site(self) -> Site:
        return Site(self.folder / "cluster")

    def staged(self) -> list[Path]:
        return [p for p in self.folder.glob("cluster/data/s*/buffer/**/*") if p.is_file()]

    @contextmanager
    def cluster(self) -> Iterator[LocalCluster]:
        """As `carousel up`, but the nodes cannot outlive the tests."""
        with LocalCluster(self.site) as local:
            local.start()
            local.wait_ready()
            yield local
            local.check()


def write_files(folder: Path, count: int, most_bytes: int, seed: int = 1) -> dict[str, bytes]:
    draw = random.Random(seed)
    contents = {f"f{n:03d}.dat": draw.randbytes(draw.randint(1, most_bytes)) for n in range(count)}
    folder.mkdir(parents=True, exist_ok=True)
    for name, data in contents.items():
        (folder / name).write_bytes(data)
    return contents


def move_to_free_ports(carousel: Shell) -> None:
    """Move a stored cluster. Its nodes no longer run elsewhere, so their marks of use go."""
    for mark in carousel.site.folder.glob("data/*/in-use"):
        mark.unlink()
    cluster, port = carousel.site.cluster, ports.free_port
    coordinators = [
        replace(node, port=port(), etcd_client_port=port(), etcd_peer_port=port())
        for node in cluster.coordinator
    ]
    storage = [replace(node, port=port()) for node in cluster.storage]
    moved = replace(cluster, coordinator=coordinators, storage=storage)
    credentials.create(init.save(carousel.site.folder, moved))
