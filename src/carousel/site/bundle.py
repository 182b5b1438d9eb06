"""The part of a cluster's folder that one machine needs, and no more."""

import shutil
from collections.abc import Sequence
from pathlib import Path

from carousel import config
from carousel.common import files
from carousel.config import ROLES, CoordinatorConfig, Role, Site
from carousel.consensus.folder import Folder
from carousel.errors import Conflict, NotFound
from carousel.net import security
from carousel.site.credentials import OWNER_ONLY_FOLDER

CLIENT_ROLES = [role for role in ROLES if role != "node"]


def bundle(site: Site, names: Sequence[str], target: Path) -> list[Path]:
    """Make a cluster's folder for these nodes and roles, and list what is in it.

    A founder's mark is moved, not copied: a second machine with the same mark could found the
    cluster again, with an empty log.
    """
    needed = {site.folder / config.FILE_NAME}
    for name in names:
        needed.update(_needs(site, name))
    if target.exists():
        raise Conflict(f"{target} exists already: name a new folder")
    for path in needed:
        if not path.exists():
            raise NotFound(f"{path} is missing: run this where `carousel init` was run")
        if path.suffix in (".token", ".key"):
            security.private(path)
    files.make_folder(target, OWNER_ONLY_FOLDER)
    for path in needed:
        copy = target / path.relative_to(site.folder)
        files.make_folder(copy.parent, OWNER_ONLY_FOLDER)
        files.write_atomic(copy, path.read_bytes(), files.OWNER_ONLY)
    for node in site.cluster.coordinator:
        if node.name in names and _is_founder(site, node):
            shutil.move(site.data(node.name), Site(target).data(node.name))
    return sorted(path.relative_to(target) for path in target.rglob("*") if path.is_file())


def _is_founder(site: Site, node: CoordinatorConfig) -> bool:
    data = site.data(node.name)
    return data.exists() and Folder(site, node.name, data).is_founder


def _tokens(site: Site, role: Role) -> list[Path]:
    path, earlier = security.token_path(site, role), security.earlier_path(site, role)
    held = security.tokens(site, role) if earlier.exists() else None
    return [path, earlier] if held and held.shown() != held.newest else [path]


def _needs(site: Site, name: str) -> list[Path]:
    authority = security.authority_files(site, security.AUTHORITY).certificate
    for role in CLIENT_ROLES:
        if name == role:
            return [authority, *_tokens(site, role)]
    paths = [authority, *_tokens(site, "node")]
    if name in site.cluster.services:
        return paths
    for node in site.cluster.listeners:
        if node.name == name:
            own = [security.node_files(site, name)]
            if isinstance(node, CoordinatorConfig):
                own.append(security.etcd_files(site, name))
                paths += filter(Path.exists, [security.login_secret_path(site)])
            paths += [path for tls in own for path in (tls.authority, tls.certificate, tls.key)]
            return paths + [security.digest_path(site, role) for role in ROLES]
    choices = [node.name for node in site.cluster.listeners]
    choices += [*site.cluster.services, *CLIENT_ROLES]
    raise NotFound(f"nothing is named {name!r}: choose from {', '.join(choices)}")
