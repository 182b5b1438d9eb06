"""The two certificate authorities that `init` makes, and what they sign."""

import ipaddress
import re
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import NamedTuple

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from carousel.common import files
from carousel.config import Listener, Site
from carousel.errors import BadInput, NotFound
from carousel.net import authorities, security
from carousel.net.authorities import FOR_OVERLAP
from carousel.net.security import TlsFiles

LIFETIME = timedelta(days=3_650)
# A start date protects nothing here, and would lock out a machine whose clock is behind.
VALID_FROM = datetime(1970, 1, 1, tzinfo=UTC)
_SIGNING = x509.KeyUsage(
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

Key = ec.EllipticCurvePrivateKey


class Signer(NamedTuple):
    key: Key
    certificate: x509.Certificate


class Authority:
    """During an overlap, its two files also hold the key and certificate that it has replaced."""

    def __init__(self, site: Site, name: str) -> None:
        self._paths, self._name = security.authority_files(site, name), name
        self.subject = _subject(f"{site.cluster.id} {name}")

    def signers(self) -> list[Signer]:
        """Return the present one, and then any in its overlap. None if the site has its own."""
        keys, trusted = self._keys(), authorities.read(self._paths.certificate)
        found = [
            Signer(k, one) for k in keys for one in trusted if one.public_key() == k.public_key()
        ]
        lasting = [one for one in found[1:] if authorities.ends_at(one.certificate) > time.time()]
        return found[:1] + lasting

    def overlap_ends_at(self) -> float:
        return max((authorities.ends_at(one.certificate) for one in self.signers()[1:]), default=0)

    def found(self) -> None:
        key = _new_key()
        _save(self._paths, [self._self_signed(key, datetime.now(UTC) + LIFETIME)], [key])

    def renew(self, overlap_s: float) -> Path:
        """Take a new key. The old one gets a certificate that ends with the overlap."""
        old, key, now = self.signers()[0].key, _new_key(), datetime.now(UTC)
        trusted = [self._self_signed(key, now + LIFETIME)]
        if overlap_s:
            trusted.append(self._self_signed(old, now + timedelta(seconds=overlap_s)))
        listed = authorities.read(self._paths.certificate)
        trusted += [it for it in listed if it.subject != self.subject]  # the site's own roots
        _save(self._paths, trusted, [key, old])  # with both keys, a crash half-way loses nothing
        return self._paths.certificate

    def certify(self, node: Listener, paths: TlsFiles) -> None:
        """Give the node a new key, which those who know only a replaced authority trust too.

        For HTTPS the old key signs the new one. etcd would count that link against the old
        authority's path length of 0, so there the old key signs the node's own.
        """
        if not (signers := self.signers()):
            raise BadInput(f"{self._paths.key} is not the key of {self._paths.certificate}")
        (present, *replaced), key = signers, _new_key()
        made = [self._sign(_node_draft(node, key), present.key, datetime.now(UTC) + LIFETIME)]
        is_etcd = self._name == security.ETCD_AUTHORITY
        for old in replaced:
            draft = _node_draft(node, key, FOR_OVERLAP) if is_etcd else self._draft(present.key)
            made.append(self._sign(draft, old.key, old.certificate.not_valid_after_utc))
        _save(paths, made, [key])

    def _keys(self) -> list[Key]:
        if not (path := self._paths.key).exists():
            raise NotFound(f"{path} is missing: run this where `carousel init` was run")
        blocks = re.split(b"(?=-----BEGIN)", security.private(path).read_bytes())[1:]
        keys = (serialization.load_pem_private_key(block, None) for block in blocks)
        if not (ours := [key for key in keys if isinstance(key, Key)]):
            raise BadInput(f"{path} is not the key that `carousel init` made")
        return ours

    def _draft(self, key: Key) -> x509.CertificateBuilder:
        return (
            _draft(self.subject, key)
            .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
            .add_extension(_SIGNING, critical=True)
        )

    def _self_signed(self, key: Key, end: datetime) -> x509.Certificate:
        return self._sign(self._draft(key), key, end)

    def _sign(self, draft: x509.CertificateBuilder, key: Key, end: datetime) -> x509.Certificate:
        issuer = x509.AuthorityKeyIdentifier.from_issuer_public_key(key.public_key())
        draft = draft.issuer_name(self.subject).not_valid_after(end)
        return draft.add_extension(issuer, critical=False).sign(key, hashes.SHA256())


def _new_key() -> Key:
    return ec.generate_private_key(ec.SECP256R1())


def _node_draft(
    node: Listener, key: Key, *marks: x509.NameAttribute[str]
) -> x509.CertificateBuilder:
    hosts = dict.fromkeys([node.host, "127.0.0.1", "localhost"])
    purposes = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    return (
        _draft(x509.Name([*marks, *_subject(node.name)]), key)
        .add_extension(x509.BasicConstraints(ca=False, path_length=None), critical=True)
        .add_extension(x509.SubjectAlternativeName(map(_host_name, hosts)), critical=False)
        .add_extension(x509.ExtendedKeyUsage(purposes), critical=False)
    )


def _draft(subject: x509.Name, key: Key) -> x509.CertificateBuilder:
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(VALID_FROM)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    )


def _subject(name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, name)])


def _host_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _save(paths: TlsFiles, certificates: list[x509.Certificate], keys: list[Key]) -> None:
    form = serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8
    secret = b"".join(key.private_bytes(*form, serialization.NoEncryption()) for key in keys)
    files.write_atomic(paths.key, secret, files.OWNER_ONLY)
    files.write_atomic(paths.certificate, authorities.as_pem(certificates), files.OWNER_ONLY)
