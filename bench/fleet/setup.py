"""The cluster and its archive: Helix's shape, with files of 500 bytes."""

from pathlib import Path

import polars as pl
from msgspec.structs import replace

from bench.fleet.folder import CLUSTER, INVENTORY
from carousel.client import Client
from carousel.config import LibraryConfig, Site
from carousel.site import bundle, init
from carousel.tape import synthetic

TRUE_BYTES, FILE_BYTES = 2 * 10**9, 500
CARTRIDGE_FILES = 3_333
CAP_FILES = 100_000
# The drives can give 35,000 files a second, so that they are not the limit.
LIBRARY = LibraryConfig(drives=24, time_scale=10_000, size_scale=TRUE_BYTES // FILE_BYTES)
FIRST_STORAGE_NODES = 3  # the witnesses; the others may be started at any time
ROOMY_BYTES = 10**12  # a node's own limit, which `transfer` needs


def found(coordinators: list[str], storage: list[str], first_port: int) -> None:
    site = init.create(
        CLUSTER,
        cap_bytes=CAP_FILES * FILE_BYTES,
        coordinators=coordinators,
        storage=storage,
        pools=["command", "stand-in"],
        buffer_bytes=ROOMY_BYTES,
        tape=LIBRARY,
        tls=True,
        first_port=first_port,
    )

    def reachable(nodes):
        return [node if node.on_loopback else replace(node, listen="0.0.0.0") for node in nodes]

    cluster = replace(
        site.cluster,
        coordinator=reachable(site.cluster.coordinator),
        storage=reachable(site.cluster.storage),
        witnesses=site.cluster.witnesses[:FIRST_STORAGE_NODES],
    )
    site = init.save(CLUSTER, cluster)
    parts = {node.name: [node.name] for node in cluster.listeners}
    parts |= {"client": ["tape", "operator"], "worker": ["worker"], "mover": ["tape", "worker"]}
    for name, members in parts.items():
        bundle.bundle(site, members, Path("bundles") / name)


def archive(files: int) -> None:
    row = pl.int_range(files)
    listing = pl.select(
        file=pl.format("/run/{}", row),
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
