"""Opening a coordinator's log, of the kind that the cluster's configuration names."""

from pathlib import Path

from carousel.config import Site
from carousel.consensus.folder import Folder
from carousel.consensus.interface import Log
from carousel.consensus.local import LocalLog
from carousel.consensus.replicated import ReplicatedLog
from carousel.errors import BadInput

# While one replaces its member, etcd's quorum is still a majority of all only if they are odd.
SIZES = (1, 3, 5, 7)


def open_log(site: Site, name: str, data: Path) -> Log:
    site.coordinator(name)
    folder = Folder(site, name, data)
    folder.claim()
    # Also where the file says "etcd": early releases of it answer before the fsync when alone.
    if len(site.cluster.coordinator) == 1:
        return LocalLog(site, name, folder)
    if len(site.cluster.coordinator) not in SIZES:
        raise BadInput(f"with etcd, the number of coordinators must be one of {SIZES}")
    return ReplicatedLog(site, name, folder)


def bootstrap(site: Site, name: str, data: Path) -> None:
    """Mark a data folder as one that may found the cluster. An empty folder alone never does."""
    Folder(site, name, data).mark_founder()


def move_founder(site: Site, name: str, data: Path) -> None:
    """`init` and `bundle` leave the mark in the usual data folder, and know of no other."""
    if not (site.data(name) / "consensus").is_dir():
        return
    usual, given = Folder(site, name, site.data(name)), Folder(site, name, data)
    if usual.is_founder and not (given.path.exists() and usual.path.samefile(given.path)):
        if not (given.seed.exists() or given.generation()):
            given.mark_founder()
        usual.unmark_founder()
