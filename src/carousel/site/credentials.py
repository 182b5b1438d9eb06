"""Making a cluster's tokens and certificates."""

import ipaddress
import secrets
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from carousel import files
from carousel.config import ROLES, CoordinatorConfig, Listener, Role, Site
from carousel.errors import BadInput, Conflict, NotFound
from carousel.net import security
from carousel.net.security import TlsFiles

TOKEN_BYTES = 32
LIFETIME = timedelta(days=3_650)
# A start date protects nothing here, and would lock out a machine whose clock is behind.
VALID_FROM = datetime(1970, 1, 1, tzinfo=UTC)
OWNER_ONLY_FOLDER = 0o700


def create(site: Site) -> None:
    files.make_folder(site.secrets, OWNER_ONLY_FOLDER)
    for role in ROLES:
        new_token(site, role)
    for authority in (security.AUTHORITY, security.ETCD_AUTHORITY):
        _new_authority(security.authority_files(site, authority), f"{site.cluster.id} {authority}")
    for node in site.cluster.listeners:
        issue(site, node)


def renew(site: Site, name: str, overlap_s: float = 0) -> list[Path]:
    """Replace the token of a role or the certificates of a node, and list the files.

    The role's earlier tokens are accepted for `overlap_s` more, at most.
    """
    for role in ROLES:
        if role == name:
            new_token(site, role, overlap_s)
            return [security.digest_path(site, role), security.token_path(site, role)]
    for node in site.cluster.listeners:
        if node.name == name:
            if made := issue(site, node):
                return made
            raise Conflict(own_certificate(site, name))
    raise NotFound(f"no role, coordinator or storage node is named {name!r}")


def new_token(site: Site, role: Role, overlap_s: float = 0) -> None:
    token, now = secrets.token_hex(TOKEN_BYTES), time.time()
    earlier = security.accepted(site, role) if overlap_s else {}
    rows = [security.digest(token)]
    rows += [f"{it} {min(end, now + overlap_s):.0f}" for it, end in earlier.items() if end > now]
    # The digest goes first, since a running node may show the token as soon as it is there.
    for path, lines in ((security.digest_path, rows), (security.token_path, [token])):
        text = "".join(f"{line}\n" for line in lines)
        files.write_atomic(path(site, role), text.encode(), files.OWNER_ONLY)


def own_certificate(site: Site, name: str) -> str:
    """What to tell the operator if the site, and not `init`, certifies this node. Else nothing."""
    authority = security.authority_files(site, security.AUTHORITY)
    paths = security.node_files(site, name)
    if (ours := _certificate_of(authority)) and _is_replaceable(paths.certificate, ours):
        return ""
    return (
        f"{name} uses the site's own certificates, so {paths.certificate} and its key are left to "
        "you: the certificate must name its host"
    )


def _certificate_of(authority: TlsFiles) -> x509.Certificate | None:
    """The one among the trusted that belongs to `init`'s key."""
    key = _signer(authority).public_key()
    try:
        trusted = x509.load_pem_x509_certificates(authority.certificate.read_bytes())
    except (OSError, ValueError):
        raise BadInput(f"{authority.certificate} holds no certificate that can be read") from None
    return next((one for one in trusted if one.public_key() == key), None)


def _is_replaceable(path: Path, authority: x509.Certificate) -> bool:
    try:
        return x509.load_pem_x509_certificate(path.read_bytes()).issuer == authority.subject
    except (FileNotFoundError, ValueError):
        return True


def _signer(authority: TlsFiles) -> ec.EllipticCurvePrivateKey:
    if not authority.key.exists():
        raise NotFound(f"{authority.key} is missing: run this where `carousel init` was run")
    security.private(authority.key)
    signer = serialization.load_pem_private_key(authority.key.read_bytes(), None)
    if not isinstance(signer, ec.EllipticCurvePrivateKey):
        raise BadInput(f"{authority.key} is not the key that `carousel init` made")
    return signer


def issue(site: Site, node: Listener) -> list[Path]:
    """Make, or make anew, the certificates of a coordinator or a storage node. List the files."""
    wanted = {}
    if not own_certificate(site, node.name):
        wanted[security.AUTHORITY] = security.node_files(site, node.name)
    if isinstance(node, CoordinatorConfig):
        wanted[security.ETCD_AUTHORITY] = security.etcd_files(site, node.name)
    for name in wanted:
        _signer(security.authority_files(site, name))  # so that a refusal changes nothing
    files.make_folder(site.secrets / node.name, OWNER_ONLY_FOLDER)
    for name, paths in wanted.items():
        _sign(security.authority_files(site, name), paths, node)
    return sorted(path for paths in wanted.values() for path in (paths.certificate, paths.key))


def _new_authority(paths: TlsFiles, name: str) -> None:
    key = ec.generate_private_key(ec.SECP256R1())
    usage = x509.KeyUsage(
        digital_signature=True,
        key_cert_sign=True,
        crl_sign=True,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        encipher_only=False,
        decipher_only=False,
    )
    draft = (
        _draft(name, key)
        .issuer_name(_subject(name))
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(usage, critical=True)
    )
    _save(paths, draft.sign(key, hashes.SHA256()), key)


def _sign(authority: TlsFiles, paths: TlsFiles, node: Listener) -> None:
    signer, certificate = _signer(authority), _certificate_of(authority)
    if certificate is None:
        raise BadInput(f"{authority.key} is not the key of {authority.certificate}")
    key = ec.generate_private_key(ec.SECP256R1())
    hosts = dict.fromkeys([node.host, "127.0.0.1", "localhost"])
    purposes = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    issuer = x509.AuthorityKeyIdentifier.from_issuer_public_key(signer.public_key())
    draft = (
        _draft(node.name, key)
        .issuer_name(certificate.subject)
        .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
        .add_extension(x509.SubjectAlternativeName(map(_host_name, hosts)), critical=False)
        .add_extension(x509.ExtendedKeyUsage(purposes), critical=False)
        .add_extension(issuer, critical=False)
    )
    _save(paths, draft.sign(signer, hashes.SHA256()), key)


def _draft(name: str, key: ec.EllipticCurvePrivateKey) -> x509.CertificateBuilder:
    return (
        x509.CertificateBuilder()
        .subject_name(_subject(name))
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(VALID_FROM)
        .not_valid_after(datetime.now(UTC) + LIFETIME)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    )


def _subject(name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, name)])


def _host_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _save(paths: TlsFiles, certificate: x509.Certificate, key: ec.EllipticCurvePrivateKey) -> None:
    pem = serialization.Encoding.PEM
    secret = key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    files.write_atomic(paths.key, secret, files.OWNER_ONLY)
    files.write_atomic(paths.certificate, certificate.public_bytes(pem), files.OWNER_ONLY)
