"""Reading a cluster's tokens and certificates."""

import hashlib
import math
import os
import re
import secrets
import ssl
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Literal, cast

from carousel.config import Role, Site
from carousel.errors import BadInput, Forbidden, NotFound
from carousel.protocol.commands import PersonRole

AUTHORITY = "ca"
# etcd has an authority of its own, which signs for coordinators alone. A storage node's
# certificate, or any other from a site's authority, is then of no use against it.
ETCD_AUTHORITY = "etcd-ca"
# Named tokens begin so. A server that cannot judge one can then say that, rather than refuse it.
PERSONAL_PREFIX = "person"
PERSONAL_TOKEN_BYTES = 32
_DIGEST_ROW = re.compile("[0-9a-f]{64}( [0-9]+)?")
_EARLIER_ROW = re.compile(rb"([0-9a-f]{64}) ([0-9A-Za-z]+) ([0-9]+)\n")
# A token that was made with an overlap ends with the time from which it is to be shown.
DUE = "from"
_DUE = re.compile(f"[0-9a-f]+{DUE}([0-9]+)")
# Callers change to a renewed secret by their own clocks, this long before the old one ends.
SKEW_S = 600

# Which token of a folder to show. The last two stand in for a token on storage nodes.
Credential = Role | Literal["personal", "fetch:operator", "fetch:personal"]
Access = Role | PersonRole


@dataclass(frozen=True, slots=True)
class Identity:
    role: Access
    person: str | None = None  # the name of a named token


@dataclass(frozen=True, slots=True)
class TlsFiles:
    authority: Path
    certificate: Path
    key: Path


def token_path(site: Site, role: Credential) -> Path:
    return site.secrets / f"{role}.token"


def earlier_path(site: Site, role: Credential) -> Path:
    """A line has a token's digest, a token to show in its place, and the Unix time until which."""
    return site.secrets / f"{role}.earlier"


def login_secret_path(site: Site) -> Path:
    """It holds the client secret that the site's issuer has given the cluster, if there is one."""
    return site.secrets / "login.secret"


def new_personal_token() -> str:
    return PERSONAL_PREFIX + secrets.token_hex(PERSONAL_TOKEN_BYTES)


def digest_path(site: Site, role: Role) -> Path:
    return site.secrets / f"{role}.sha256"


def authority_files(site: Site, authority: str) -> TlsFiles:
    certificate = site.secrets / f"{authority}.pem"
    return TlsFiles(certificate, certificate, site.secrets / f"{authority}.key")


def node_files(site: Site, name: str) -> TlsFiles:
    """What a coordinator or a storage node serves HTTPS with."""
    folder = site.secrets / name
    return TlsFiles(
        authority_files(site, AUTHORITY).certificate, folder / "tls.pem", folder / "tls.key"
    )


def etcd_files(site: Site, name: str) -> TlsFiles:
    """What a coordinator's etcd member serves with, and what the coordinator shows to etcd."""
    folder = site.secrets / name
    authority = authority_files(site, ETCD_AUTHORITY).certificate
    return TlsFiles(authority, folder / "etcd.pem", folder / "etcd.key")


def for_storage(role: Credential) -> Credential:
    """A storage node is never shown a token that a coordinator would obey."""
    return cast(Credential, f"fetch:{role}") if role in ("operator", "personal") else role


def fetch_token(token_digest: str) -> str:
    """It only reads. Whoever has the digest, as storage nodes do, can tell it."""
    return PERSONAL_PREFIX + digest(f"fetch:{token_digest}")


@dataclass(frozen=True, slots=True, repr=False)
class Tokens:
    """A role's token, and those that it has replaced, which all servers already know."""

    newest: str
    earlier: tuple[tuple[str, int], ...] = ()  # in turn, each with the time until which it is shown

    def shown(self) -> str:
        return next((it for it, until in self.earlier if time.time() < until), self.newest)

    def after(self, before: "Tokens") -> "Tokens":
        """Stand in for the file of earlier tokens, if a copy has yet to bring it."""
        if self.earlier or not (due := _DUE.fullmatch(self.newest)):
            return self
        return Tokens(self.newest, (*before.earlier, (before.newest, int(due[1]))))


def held_for(role: Credential) -> Credential:
    """Return the token that this one is, or is derived from."""
    return cast(Credential, role.removeprefix("fetch:"))


def shown_as(role: Credential, held: Tokens) -> str:
    return held.shown() if role == held_for(role) else fetch_token(digest(held.shown()))


def tokens(site: Site, role: Credential) -> Tokens:
    path = private(token_path(site, role))
    text = path.read_bytes().strip()
    if not text.isalnum():
        raise BadInput(f"{path} does not hold a token: copy it again from the cluster's folder")
    newest, note = text.decode(), earlier_path(site, role)
    rows = _EARLIER_ROW.findall(private(note).read_bytes()) if note.exists() else []
    own = ((it.decode(), int(until)) for of, it, until in rows if of.decode() == digest(newest))
    return Tokens(newest, tuple(own))


def token(site: Site, role: Credential) -> str:
    return shown_as(role, tokens(site, held_for(role)))


def digest(token: str) -> str:
    return hashlib.sha256(token.encode(errors="replace")).hexdigest()


def accepted(site: Site, role: Role) -> dict[str, float]:
    """Return the digests of the role's tokens, each with the Unix time at which it ends.

    The file has a line for each: the digest, and for one that has been replaced, that time.
    """
    path = _present(digest_path(site, role))
    rows = [line.split() for line in path.read_text(errors="replace").splitlines() if line.strip()]
    if not rows or not all(_DIGEST_ROW.fullmatch(" ".join(row)) for row in rows):
        raise BadInput(f"{path} does not hold digests: copy it again from the cluster's folder")
    return {row[0]: float(row[1]) if row[1:] else math.inf for row in rows}


def server_ssl(site: Site, name: str) -> ssl.SSLContext | None:
    if not site.cluster.tls:
        return None
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    # Or a node that stops reading an upload answers with an alert, and not with its reason. Every
    # body has its length, so a cut one is noticed anyway. The default varies with Python's version.
    context.options |= ssl.OP_IGNORE_UNEXPECTED_EOF
    context.num_tickets = 0  # no node resumes a session, and they are a sixth of a handshake
    _load_identity(context, node_files(site, name))
    return context


def client_ssl(site: Site) -> ssl.SSLContext | bool:
    if not site.cluster.tls:
        return True
    return trusting(authority_files(site, AUTHORITY).certificate)


def mutual_ssl(files: TlsFiles) -> ssl.SSLContext:
    """Make the context for a client that shows a certificate too, as etcd's must."""
    context = trusting(files.authority)
    _load_identity(context, files)
    return context


def with_common_rules(context: ssl.SSLContext) -> ssl.SSLContext:
    """Have a client's context judge certificates as `line.Tls` does, in any version of Python."""
    context.verify_flags = ssl.VERIFY_X509_TRUSTED_FIRST
    context.hostname_checks_common_name = False
    return context


def trusting(authority: Path) -> ssl.SSLContext:
    try:
        return with_common_rules(ssl.create_default_context(cafile=_present(authority)))
    except ssl.SSLError as error:
        raise BadInput(f"{authority} is not a PEM certificate: {error}") from None


def _load_identity(context: ssl.SSLContext, files: TlsFiles) -> None:
    try:
        context.load_cert_chain(_present(files.certificate), private(files.key))
    except ssl.SSLError as error:
        raise BadInput(f"{files.certificate} and {files.key} are no pair: {error}") from None


def _present(path: Path) -> Path:
    if not os.access(path, os.R_OK):
        raise NotFound(f"{path} is missing or unreadable: `carousel bundle` makes a machine's copy")
    return path


def private(path: Path) -> Path:
    if _present(path).stat().st_mode & 0o077:
        raise Forbidden(f"others can read {path}: run `chmod 600` on it")
    return path
