"""Tells a cluster's own files from all others. No task reads them, and no output goes there."""

import os
from collections.abc import Iterable
from functools import cache
from itertools import pairwise
from pathlib import Path

from carousel.common import files
from carousel.config import FILE_NAME, OWN_NAMES, Site
from carousel.errors import BadInput


def include(path: Path, named: Iterable[Path] = ()) -> bool:
    """Tell whether a path lies under one of the `named`, in a node's data folder, or among what a
    cluster keeps in its folder or in a bundle. All the paths must be resolved.

    `--data` and `--to` put those anywhere, so they are known by what they hold.
    """
    return any(map(path.is_relative_to, named)) or any(
        _is_data(inner) or (inner.name in OWN_NAMES and _has_secrets(outer))
        for inner, outer in pairwise([path, *path.parents])
    )


def require_writable(site: Site, paths: Iterable[str | Path]) -> None:
    """Refuse any path in the archive or among the cluster's own files, wherever links lead."""
    kept = dict.fromkeys(map(str, site.own_paths), "among the cluster's own files")
    archives = map(os.path.realpath, site.cluster.archives)
    kept |= dict.fromkeys(archives, "in the archive, which is only read")
    real_folder = cache(os.path.realpath)
    for path in paths:
        folder, name = os.path.split(path)
        real = f"{real_folder(folder).rstrip('/')}/{name}/"
        for place in (it for it in kept if real.startswith(f"{it}/")):
            raise BadInput(f"{path} is {kept[place]}: name another folder")


def _has_secrets(folder: Path) -> bool:
    return os.path.isfile(folder / FILE_NAME) and os.path.isdir(folder / "secrets")


def _is_data(folder: Path) -> bool:
    claimed = map(files.is_claimed, (folder, folder / "consensus"))
    return os.path.isfile(folder / files.LOCK_FILE) and any(claimed)
