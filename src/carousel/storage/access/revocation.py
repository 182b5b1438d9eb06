"""Refuses a server whose certificate is on a revocation list, as `fetch-crl` keeps them.

OpenSSL's own check would also refuse every server whose authority has no list, or a stale one.
"""

import functools
import ssl
from pathlib import Path

from cryptography import x509


def enforce(context: ssl.SSLContext, folder: Path) -> None:
    """Have each connection check this hashed folder's lists before it sends anything."""

    class CheckedObject(ssl.SSLObject):  # for asyncio
        def do_handshake(self) -> None:
            super().do_handshake()
            _refuse_revoked(self, folder)

    class CheckedSocket(ssl.SSLSocket):  # for threads
        def do_handshake(self, block: bool = False) -> None:
            super().do_handshake(block)
            _refuse_revoked(self, folder)

    context.sslobject_class, context.sslsocket_class = CheckedObject, CheckedSocket


def _refuse_revoked(connection: ssl.SSLObject | ssl.SSLSocket, folder: Path) -> None:
    server = x509.load_der_x509_certificate(connection.getpeercert(binary_form=True) or b"")
    for path in _lists_by_issuer(folder, folder.stat().st_mtime_ns).get(server.issuer, ()):
        found, number = _load(path), server.serial_number
        if found is not None and found.get_revoked_certificate_by_serial_number(number):
            error = ssl.SSLCertVerificationError(f"it is revoked, as {path} says")
            error.verify_message = str(error.args[0])
            raise error


@functools.lru_cache(maxsize=1)
def _lists_by_issuer(folder: Path, _changed_ns: int) -> dict[x509.Name, list[Path]]:
    paths: dict[x509.Name, list[Path]] = {}
    for path in sorted(folder.glob("????????.r[0-9]")):
        if (found := _load(path)) is not None:
            paths.setdefault(found.issuer, []).append(path)
    return paths


def _load(path: Path) -> x509.CertificateRevocationList | None:
    try:
        return x509.load_pem_x509_crl(path.read_bytes())
    except (OSError, ValueError):
        return None
