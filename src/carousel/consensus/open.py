"""Opening a coordinator's log, of the kind that the cluster's configuration names."""

from pathlib import Path

from carousel.config import Site
from carousel.consensus.folder import Folder
from carousel.consensus.interface import Log
from carousel.consensus.local import LocalLog


def open_log(site: Site, name: str, data: Path) -> Log:
    site.coordinator(name)
    return LocalLog(site.cluster.id, name, Folder(site, name, data))


def bootstrap(site: Site, name: str, data: Path) -> None:
    """Mark a data folder as one that may found the cluster. An empty folder alone never does."""
    Folder(site, name, data).mark_founder()
