"""Refuses a server whose certificate is on a revocation list, as `fetch-crl` keeps them.

Python's TLS connections and the storage nodes' downloads both call `refuse`. OpenSSL's own check
would also refuse every server whose authority has no list, or a stale one.
"""

import contextlib
import functools
import hashlib
import ssl
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from cryptography import x509

_KEY_BYTES = 12  # too many for a key to be found by chance, even across two others

Stamps = dict[Path, tuple[int, int]]  # by list: its time of modification and its size


class _List:
    def __init__(self, path: Path, stamp: tuple[int, int]) -> None:
        self.stamp, self.entries = stamp, x509.load_pem_x509_crl(path.read_bytes())
        self.issuer = self.entries.issuer

    @functools.cached_property
    def keys(self) -> bytes:
        issuer = self.issuer.rfc4514_string()
        return b"".join(_key(issuer, it.serial_number) for it in self.entries)


_last_read: dict[Path, _List] = {}


def stamps_in(folder: Path) -> Stamps:
    """Describe the lists of a hashed folder, so that a change to any list shows."""
    found = {}
    for path in sorted(folder.glob("????????.r[0-9]")):
        with contextlib.suppress(OSError):
            found[path] = (stat := path.stat()).st_mtime_ns, stat.st_size
    return found


class Lists:
    """A folder's lists. A list that cannot be read, as while it is written, counts as it was."""

    def __init__(self, stamps: Stamps) -> None:
        for path, stamp in stamps.items():
            if path not in _last_read or _last_read[path].stamp != stamp:
                with contextlib.suppress(OSError, ValueError):
                    _last_read[path] = _List(path, stamp)
        self._lists = [_last_read[path] for path in stamps if path in _last_read]

    def keys(self) -> bytes:
        """Return what `is_among` needs of the lists. The first call takes a while."""
        return b"".join(dict.fromkeys(it.keys for it in self._lists))

    def has(self, certificate: x509.Certificate) -> bool:
        issuer, number = certificate.issuer, certificate.serial_number
        ours = (it.entries for it in self._lists if it.issuer == issuer)
        return any(it.get_revoked_certificate_by_serial_number(number) for it in ours)

    def enforce(self, context: ssl.SSLContext) -> None:
        """Have each connection check the lists before it sends anything."""

        def check(connection: Any) -> None:
            chain = connection._sslobj.get_verified_chain()  # public only from Python 3.13
            refuse(self.has, [ssl.PEM_cert_to_DER_cert(it.public_bytes()) for it in chain])

        class CheckedObject(ssl.SSLObject):  # for asyncio
            def do_handshake(self) -> None:
                super().do_handshake()
                check(self)

        class CheckedSocket(ssl.SSLSocket):  # for threads
            def do_handshake(self, block: bool = False) -> None:
                super().do_handshake(block)
                check(self)

        if self._lists:
            context.sslobject_class, context.sslsocket_class = CheckedObject, CheckedSocket


def is_among(keys: bytes, certificate: x509.Certificate) -> bool:
    """Say what `Lists.has` says, from the lists' `keys`."""
    return _key(certificate.issuer.rfc4514_string(), certificate.serial_number) in keys


def refuse(is_revoked: Callable[[x509.Certificate], bool], chain: Sequence[bytes]) -> None:
    """Raise if a server's certificate is revoked, or that of an authority below the root.

    The `chain` is the one that TLS has verified, in DER, with the server's certificate first.
    """
    for certificate in map(x509.load_der_x509_certificate, chain[:-1] or chain):
        if is_revoked(certificate):
            why = f"the certificate of {certificate.subject.rfc4514_string()} is revoked"
            error = ssl.SSLCertVerificationError(ssl.SSL_ERROR_SSL, why)
            error.verify_message = why
            raise error


def _key(issuer: str, serial_number: int) -> bytes:
    return hashlib.sha256(f"{serial_number} {issuer}".encode()).digest()[:_KEY_BYTES]
