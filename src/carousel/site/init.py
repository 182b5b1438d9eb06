"""A new cluster's folder."""

import itertools
import secrets
import shutil
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import msgspec

from carousel import config
from carousel.common import files
from carousel.config import (
    AnyTapeConfig,
    Cluster,
    CoordinatorConfig,
    LibraryConfig,
    Site,
    StorageConfig,
    Timers,
    WorkerConfig,
)
from carousel.consensus.open import bootstrap
from carousel.consensus.placement import spread_witnesses
from carousel.errors import BadInput, Conflict
from carousel.net import ports
from carousel.protocol.drive_kinds import DRIVE_KINDS
from carousel.protocol.tape import TAPE
from carousel.site import credentials

FIRST_PORT = 7_400
OUTPUT_BYTES = 100 * 10**9


def create(
    folder: Path,
    *,
    cap_bytes: int,
    name: str | None = None,
    coordinators: int | Sequence[str] = 3,
    storage: int | Sequence[str] = 3,
    racks: Sequence[str] = (),
    workers: Sequence[WorkerConfig] = (),
    pools: Sequence[str] = (),
    buffer_bytes: int | None = None,
    output_bytes: int = OUTPUT_BYTES,
    tape: AnyTapeConfig | None = None,
    tape_services: int | None = None,
    timers: Timers | None = None,
    tls: bool = False,
    free_ports: bool = False,
    first_port: int = FIRST_PORT,
) -> Site:
    """Coordinators c1, c2, ... and storage nodes s1, s2, ...: so many on loopback, or one a host.

    `racks` has one for each storage node, or none. `buffer_bytes` and `output_bytes` are for each
    storage node. By default any one of them may hold the whole cap, and a lone coordinator uses the
    local log. A cluster on several machines has two tape services: tape and tape2.
    """
    draw = ports.free_port if free_ports else itertools.count(first_port).__next__
    members = [
        CoordinatorConfig(
            name=name, host=host, port=draw(), etcd_client_port=draw(), etcd_peer_port=draw()
        )
        for name, host in _place("c", coordinators)
    ]
    most_bytes = cap_bytes if buffer_bytes is None else buffer_bytes
    places = _place("s", storage)
    if racks and len(racks) != len(places):
        raise BadInput(f"name a rack for each of the {len(places)} storage nodes, not {len(racks)}")
    nodes = [
        StorageConfig(
            name=name,
            host=host,
            port=draw(),
            buffer_bytes=most_bytes,
            output_bytes=output_bytes,
            rack=rack,
        )
        for (name, host), rack in itertools.zip_longest(places, racks)
    ]
    spread = not all(node.on_loopback for node in (*members, *nodes))
    standbys = (tape_services or 1 + spread) - 1
    cluster = Cluster(
        id=secrets.token_hex(8),
        name=name,
        cap_bytes=cap_bytes,
        pools=list(dict.fromkeys([*pools, *(worker.pool for worker in workers)])) or ["default"],
        consensus="etcd" if len(members) > 1 else "local",
        tls=tls or spread,
        coordinator=members,
        storage=nodes,
        witnesses=spread_witnesses({node.name: node.rack or node.host for node in nodes}),
        worker=list(workers),
        tape_services=[TAPE, *(f"{TAPE}{number + 2}" for number in range(standbys))],
        tape=tape or LibraryConfig(),
        timers=timers or Timers(),
    )
    return _found(folder, cluster)


def save(folder: Path, cluster: Cluster) -> Site:
    """Write cluster.toml, unless a node would refuse to read it."""
    files.write_atomic(folder / config.FILE_NAME, _as_toml(cluster))
    return Site(folder)


def add_storage(
    site: Site,
    name: str,
    host: str,
    port: int | None = None,
    buffer_bytes: int | None = None,
    output_bytes: int | None = None,
    rack: str | None = None,
) -> StorageConfig:
    """Sizes that are not given are as for the last node. A repeat changes nothing."""
    cluster = site.cluster
    like = next((node for node in cluster.storage if node.name == name), cluster.storage[-1])
    next_port = 1 + max(number for node in cluster.listeners for number in node.ports)
    node = StorageConfig(
        name=name,
        host=host,
        port=port or (like.port if like.name == name else next_port),
        buffer_bytes=like.buffer_bytes if buffer_bytes is None else buffer_bytes,
        output_bytes=like.output_bytes if output_bytes is None else output_bytes,
        rack=rack or (like.rack if like.name == name else None),
    )
    if node != like:
        if not cluster.named_rack(node) and all(map(cluster.named_rack, cluster.storage)):
            raise BadInput(f"the other nodes have racks, so give {name} one too, with --rack")
        grown = msgspec.structs.replace(cluster, storage=[*cluster.storage, node])
        _as_toml(grown)  # refuses a bad name before it is used as a folder's
        credentials.issue(site, node)
        save(site.folder, grown)
    return node


def _as_toml(cluster: Cluster) -> bytes:
    keys = _without_none(msgspec.to_builtins(cluster))
    try:
        msgspec.convert(keys, Cluster).check()
    except msgspec.ValidationError as error:
        raise BadInput(f"not a valid cluster: {error}") from None
    for table in config.simulated_tables(keys):
        table[config.SIMULATED_SCALE] = table.pop("time_scale")
    for table in keys["tape"], *keys.get("library", {}).values():
        for key, figure in DRIVE_KINDS.get(table.get("drive"), {}).items():
            if table[key] == figure:  # or it would outlast a change of `drive`
                del table[key]
    return msgspec.toml.encode(keys)


def _without_none(value: object) -> Any:
    """TOML has no null."""
    if isinstance(value, dict):
        return {key: _without_none(item) for key, item in value.items() if item is not None}
    return [_without_none(item) for item in value] if isinstance(value, list) else value


def _place(prefix: str, hosts: int | Sequence[str]) -> list[tuple[str, str]]:
    hosts = ["127.0.0.1"] * hosts if isinstance(hosts, int) else hosts
    return [(f"{prefix}{number}", host) for number, host in enumerate(hosts, 1)]


def _found(folder: Path, cluster: Cluster) -> Site:
    text = _as_toml(cluster)
    if len(cluster.coordinator) % 2 == 0:
        raise BadInput("take an odd number of coordinators: an even one survives no more failures")
    for name in (config.FILE_NAME, "secrets", "data"):
        if (folder / name).exists():
            raise Conflict(
                f"{folder / name} exists already, and `init` replaces nothing. Start that cluster "
                "with `carousel up`, or name a new folder with --cluster"
            )
    files.make_folder(folder)
    files.write_atomic(folder / config.FILE_NAME, text)
    site = Site(folder)
    try:
        credentials.create(site)
        for node in cluster.coordinator:
            bootstrap(site, node.name, site.data(node.name))
    except BaseException:
        # Half a cluster would only make the next `init` refuse.
        (folder / config.FILE_NAME).unlink()
        for name in ("secrets", "data"):
            shutil.rmtree(folder / name, ignore_errors=True)
        raise
    return site
