"""Which authority has signed a certificate, and when each ends."""

import functools
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.serialization import Encoding

from carousel.errors import BadInput

# In the subject of an etcd member's certificate that a replaced authority has signed.
FOR_OVERLAP = x509.NameAttribute(x509.NameOID.ORGANIZATIONAL_UNIT_NAME, "overlap")


def read(path: Path) -> list[x509.Certificate]:
    try:
        return x509.load_pem_x509_certificates(path.read_bytes())
    except (OSError, ValueError):
        raise BadInput(f"{path} holds no certificate that can be read") from None


def as_pem(certificates: Iterable[x509.Certificate]) -> bytes:
    return b"".join(one.public_bytes(Encoding.PEM) for one in certificates)


def ends_at(certificate: x509.Certificate) -> float:
    return certificate.not_valid_after_utc.timestamp()


@functools.lru_cache(1_024)
def has_signed(authority: x509.Certificate, certificate: x509.Certificate) -> bool:
    """The name does not tell, since a renewed authority keeps it."""
    with suppress(ValueError, TypeError, InvalidSignature):
        certificate.verify_directly_issued_by(authority)
        return True
    return False


def is_bridge(certificate: x509.Certificate) -> bool:
    """Return whether a replaced authority vouches for a new key with it, until the overlap ends."""
    if certificate.subject == certificate.issuer:
        return not has_signed(certificate, certificate)
    return FOR_OVERLAP in certificate.subject


def chains(
    certificate: x509.Certificate, others: frozenset[x509.Certificate]
) -> Iterator[list[x509.Certificate]]:
    """Yield each way up from the certificate through its signers, as far as `others` go."""
    others -= {certificate}
    if not (signers := [one for one in others if has_signed(one, certificate)]):
        yield [certificate]
    for signer in signers:
        yield from ([certificate, *rest] for rest in chains(signer, others.difference(signers)))
