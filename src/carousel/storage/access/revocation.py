"""Refuses a server whose certificate is on a revocation list, as `fetch-crl` keeps them.

OpenSSL's own check would also refuse every server whose authority has no list, or a stale one.
"""

import functools
import ssl
from pathlib import Path

from cryptography import x509


def enforce(context: ssl.SSLContext, folder: Path) -> None:
    """Have asyncio's connections check this hashed folder's lists before they send anything."""

    class Checked(ssl.SSLObject):
        def do_handshake(self) -> None:
            super().do_handshake()
            server = x509.load_der_x509_certificate(self.getpeercert(binary_form=True) or b"")
            for path in _lists_by_issuer(folder, folder.stat().st_mtime_ns).get(server.issuer, ()):
                found, number = _load(path), server.serial_number
                if found is not None and found.get_revoked_certificate_by_serial_number(number):
                    error = ssl.SSLCertVerificationError(f"it is revoked, as {path} says")
                    error.verify_message = str(error.args[0])
                    raise error

    context.sslobject_class = Checked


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
