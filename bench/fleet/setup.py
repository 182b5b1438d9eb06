"""The cluster and its archive: Helix's shape, with files of 500 bytes."""

import secrets
from pathlib import Path

import polars as pl
from msgspec.structs import replace

from bench.fleet.folder import CLUSTER, INVENTORY
from carousel.client import Client
from carousel.config import LibraryConfig, Site
from carousel.site import bundle, init
from carousel.tape.simulator import synthetic

BUNDLES = Path("bundles")
TRUE_BYTES, FILE_BYTES = 2 * 10**9, 500
CARTRIDGE_FILES = 3_333
CAP_FILES = 100_000
# The drives can give 35,000 files a second, so that they are not the limit.
LIBRARY = LibraryConfig(drives=24, time_scale=10_000, size_scale=TRUE_BYTES // FILE_BYTES)
FIRST_STORAGE_NODES = 3  # the witnesses; the others may be started at any time
ROOMY_BYTES = 10**12  # a node's own limit, which `transfer` needs


def _listening(site: Site) -> Site:
    def reachable(nodes):
        return [node if node.on_loopback else replace(node, listen="0.0.0.0") for node in nodes]

    members, nodes = reachable(site.cluster.coordinator), reachable(site.cluster.storage)
    return init.save(site.folder, replace(site.cluster, coordinator=members, storage=nodes))


def found(coordinators: list[str], storage: list[str], first_port: int) -> None:
    site = init.create(
        CLUSTER,
        cap_bytes=CAP_FILES * FILE_BYTES,
        coordinators=coordinators,
        storage=storage[:FIRST_STORAGE_NODES],
        pools=["command", "stand-in"],
        buffer_bytes=ROOMY_BYTES,
        tape=LIBRARY,
        tls=True,
        first_port=first_port,
    )
    site = _listening(site)
    # Before the other storage nodes are added, so that none has a share until it starts.
    for node in site.cluster.coordinator:
        bundle.bundle(site, [node.name], BUNDLES / node.name)
    for number, host in enumerate(storage[FIRST_STORAGE_NODES:], FIRST_STORAGE_NODES + 1):
        init.add_storage(Site(CLUSTER), f"s{number}", host)
    site = _listening(Site(CLUSTER))
    parts = {node.name: [node.name] for node in site.cluster.storage}
    parts |= {"client": ["tape", "operator"], "worker": ["worker"], "mover": ["tape", "worker"]}
    for name, members in parts.items():
        bundle.bundle(site, members, BUNDLES / name)


def archive(files: int) -> None:
    row = pl.int_range(files)
    listing = pl.select(
        file=pl.format("/{}/{}", pl.lit(secrets.token_hex(4)), row),  # a name seeds the content
        cartridge=pl.format("T{}", (row // CARTRIDGE_FILES).cast(pl.String).str.zfill(5)),
        position=row % CARTRIDGE_FILES * TRUE_BYTES,
        size=pl.lit(TRUE_BYTES, pl.Int64),
        dataset=pl.lit("run"),
    )
    site = Site(CLUSTER)
    scaled = synthetic.build(site.folder / LIBRARY.path, listing.to_arrow(), LIBRARY.size_scale)
    pl.DataFrame(scaled).write_parquet(INVENTORY)
    with Client(site, patience_s=120) as client:
        print(client.add_inventory(INVENTORY).message)
