"""What a coordinator and its etcd member show and trust, as the files in `secrets/` are renewed.

etcd reads its certificate at each handshake, and its authorities only when it starts.
"""

import asyncio
import os
import time
import weakref
from pathlib import Path
from typing import NamedTuple, NoReturn

from cryptography import x509

from carousel.common import files
from carousel.config import Site
from carousel.net import authorities, renewal, security
from carousel.net.security import TlsFiles


class _Secrets(NamedTuple):
    trusted: list[x509.Certificate]
    certificates: list[x509.Certificate]  # of one key. A second is from the replaced authority
    key: bytes


class _MemoryFile:
    """A file that etcd can open. It is replaced whole, also when the disk is full."""

    def __init__(self) -> None:
        self._descriptor = files.in_memory("etcd")
        weakref.finalize(self, os.close, self._descriptor)
        self.path = Path("/proc/self").resolve() / "fd" / str(self._descriptor)

    def replace(self, data: bytes) -> None:
        with open(files.in_memory("etcd"), "wb", buffering=0) as draft:
            os.fchmod(draft.fileno(), files.OWNER_ONLY)
            draft.write(data)
            os.dup2(draft.fileno(), self._descriptor, inheritable=False)


class Identity:
    def __init__(self, site: Site, name: str) -> None:
        paths = security.etcd_files(site, name)

        def load() -> _Secrets:
            security.mutual_ssl(paths)  # refuses a pair that is half copied
            trusted, own = map(authorities.read, (paths.authority, paths.certificate))
            return _Secrets(trusted, own, paths.key.read_bytes())

        self._secrets = renewal.Current([paths.certificate, paths.key, paths.authority], load)
        self._authority, self._pair = _MemoryFile(), _MemoryFile()
        self.files = TlsFiles(self._authority.path, self._pair.path, self._pair.path)
        self.trusted: list[x509.Certificate] = []
        self._shown = self._secrets().certificates[0]
        self._refresh()
        self.ssl = renewal.RenewedSsl.of(lambda: self._context)

    async def follow_files(self) -> NoReturn:
        while True:
            await asyncio.sleep(renewal.LOOK_S)
            self._refresh()

    def is_accepted_by(self, trusted: list[x509.Certificate]) -> bool:
        return any(authorities.has_signed(one, self._shown) for one in trusted)

    def _refresh(self) -> None:
        """Show the replaced authority's certificate until its overlap ends, since all trust it."""
        trusted, own, key = self._secrets(now=True)
        overlaps = time.time() < authorities.ends_at(own[-1]) - security.SKEW_S
        shown = own[-1] if overlaps else own[0]
        if (trusted, shown) != (self.trusted, self._shown):
            self.trusted, self._shown = trusted, shown
            self._authority.replace(authorities.as_pem(trusted))
            self._pair.replace(authorities.as_pem([shown]) + key)
            self._context = security.mutual_ssl(self.files)
