"""Making and renewing a cluster's tokens and certificates.

With an overlap, the new files may reach the machines in any order: see journal/rotation.md.
"""

import secrets
import time
from pathlib import Path

from carousel.common import files, units
from carousel.config import ROLES, CoordinatorConfig, Listener, Role, Site
from carousel.errors import BadInput, Conflict, Forbidden, NotFound
from carousel.net import authorities, security
from carousel.net.security import AUTHORITY, ETCD_AUTHORITY
from carousel.site.authority import Authority

TOKEN_BYTES = 32
OWNER_ONLY_FOLDER = 0o700
EVERYTHING = "all"
MAX_OVERLAP_DAYS = 365


def create(site: Site) -> None:
    files.make_folder(site.secrets, OWNER_ONLY_FOLDER)
    for role in ROLES:
        new_token(site, role)
    for name in (AUTHORITY, ETCD_AUTHORITY):
        Authority(site, name).found()
    for node in site.cluster.listeners:
        issue(site, node)


def renew(site: Site, name: str, overlap_s: float = 0) -> list[Path]:
    """Replace a role's token, a node's certificates or EVERYTHING, and list the files.

    Earlier tokens and authorities are accepted for `overlap_s` more, at most.
    """
    _require_own_folder(site)
    for role in ROLES:
        if role == name:
            return new_token(site, role, overlap_s)
    for node in site.cluster.listeners:
        if node.name == name:
            if made := issue(site, node):
                return made
            raise Conflict(own_certificate(site, name))
    if name == EVERYTHING:
        return _renew_everything(site, overlap_s)
    raise NotFound(f"no role, coordinator or storage node is named {name!r}")


def _require_own_folder(site: Site) -> None:
    """No bundle has an authority's key. A site that makes its own certificates may have none."""
    keys = [security.authority_files(site, name).key for name in (AUTHORITY, ETCD_AUTHORITY)]
    kinds = security.token_path, security.digest_path
    has_all_roles = all(path(site, role).exists() for path in kinds for role in ROLES)
    if not (has_all_roles or any(key.exists() for key in keys)):
        raise Forbidden(f"{site.folder} is a bundle: renew where `carousel init` was run")


def _renew_everything(site: Site, overlap_s: float) -> list[Path]:
    https, etcd = Authority(site, AUTHORITY), Authority(site, ETCD_AUTHORITY)
    if overlap_s and (end := etcd.overlap_ends_at() - security.SKEW_S) > time.time():
        raise Conflict(
            f"the last renewal's overlap lasts until {units.moment(end)}: wait for that, renew a "
            "single role or node, or end it now with `--overlap 0s`"
        )
    overlaps_s = {https: overlap_s, etcd: overlap_s and overlap_s + security.SKEW_S}
    in_use = [one for one in overlaps_s if one.signers()]  # so that a refusal changes nothing
    made = [one.renew(overlaps_s[one]) for one in in_use]
    made += [path for node in site.cluster.listeners for path in issue(site, node)]
    return made + [path for role in ROLES for path in new_token(site, role, overlap_s)]


def new_token(site: Site, role: Role, overlap_s: float = 0) -> list[Path]:
    token, now = secrets.token_hex(TOKEN_BYTES), time.time()
    ends: dict[str, float] = {}
    turns: list[tuple[str, int]] = []
    if overlap_s:
        ends = {it: min(end, now + overlap_s) for it, end in security.accepted(site, role).items()}
        due = round(now + max(overlap_s - security.SKEW_S, overlap_s / 2))
        old = security.tokens(site, role)  # whose own overlap may not be over
        turns = [(it, min(until, due)) for it, until in old.earlier if until > now]
        turns.append((old.newest, due))
        token += f"{security.DUE}{due}"
    digest = security.digest(token)
    accepted = [f"{it} {end:.0f}" for it, end in ends.items() if end > now]
    made = {security.digest_path(site, role): [digest, *accepted]}
    if turns:
        made[security.earlier_path(site, role)] = [f"{digest} {it} {until}" for it, until in turns]
    made[security.token_path(site, role)] = [token]  # last, as a running node may show it
    for path, lines in made.items():
        files.write_atomic(path, "".join(f"{it}\n" for it in lines).encode(), files.OWNER_ONLY)
    return list(made)


def own_certificate(site: Site, name: str) -> str:
    """What to tell the operator if the site, and not `init`, certifies this node. Else nothing."""
    path, ours = security.node_files(site, name).certificate, Authority(site, AUTHORITY)
    if ours.signers() and _is_replaceable(path, ours):
        return ""
    return (
        f"{name} uses the site's own certificates, so {path} and its key are left to "
        "you: the certificate must name its host"
    )


def _is_replaceable(path: Path, ours: Authority) -> bool:
    try:
        return authorities.read(path)[0].issuer == ours.subject
    except BadInput:
        return True


def issue(site: Site, node: Listener) -> list[Path]:
    """Make, or make anew, the certificates of a coordinator or a storage node. List the files."""
    wanted = {}
    if not own_certificate(site, node.name):
        wanted[Authority(site, AUTHORITY)] = security.node_files(site, node.name)
    if isinstance(node, CoordinatorConfig):
        wanted[Authority(site, ETCD_AUTHORITY)] = security.etcd_files(site, node.name)
    for authority in wanted:
        authority.signers()  # so that a refusal changes nothing
    files.make_folder(site.secrets / node.name, OWNER_ONLY_FOLDER)
    for authority, paths in wanted.items():
        authority.certify(node, paths)
    return sorted(path for paths in wanted.values() for path in (paths.certificate, paths.key))
