"""What the gateway shows a site. Tokens and proxies are short-lived, so both are read again."""

import base64
import ssl
import time
from pathlib import Path

import msgspec

from carousel.config import RestConfig
from carousel.errors import BadInput
from carousel.storage import wire
from carousel.units import duration


class _Claims(msgspec.Struct):
    exp: float


def read_token(path: Path) -> str:
    try:
        token = path.read_bytes().strip()
    except OSError as error:
        raise BadInput(f"{path}: {error.strerror}") from None
    if not token or not all(ord("!") <= byte <= ord("~") for byte in token):
        raise BadInput(f"{path} should hold a bearer token and nothing else")
    return token.decode()


def _expiry_s(token: str) -> float | None:
    """Of a JSON Web Token. Other tokens are opaque."""
    try:
        _, claims, _ = token.split(".")
        return msgspec.json.decode(base64.urlsafe_b64decode(claims + "=="), type=_Claims).exp
    except (ValueError, msgspec.DecodeError):
        return None


def _authorities_in(path: Path) -> bytes:
    """A hashed folder has each under two hashes, beside revocation lists and policies. OpenSSL
    passes over a damaged one there, but would refuse a whole file for it.
    """
    hashed = filter(_loads, sorted(path.glob("????????.[0-9]"))) if path.is_dir() else [path]
    return b"\n".join(dict.fromkeys(file.read_bytes() for file in hashed if file.is_file()))


def _loads(authority: Path) -> bool:
    try:
        ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).load_verify_locations(authority)
    except OSError:
        return False
    return True


class Credentials:
    def __init__(self, config: RestConfig, folder: Path) -> None:
        self._token, self._certificate, self._key, self._authorities = (
            None if name is None else folder / Path(name).expanduser()
            for name in (
                config.token_file,
                config.certificate_file,
                config.key_file,
                config.authorities,
            )
        )
        if self._key and not self._certificate:
            raise BadInput("[tape] has a key_file but no certificate_file")
        self._files = self._certificate, self._key, self._authorities
        self._stamp: list[int] = []
        self._context: ssl.SSLContext | None = None
        self._trust: wire.Trust | None = None
        if self._token:
            read_token(self._token)
        self.context()

    def headers(self) -> dict[str, str]:
        """An expired token is never sent: EOS would not refuse it, but deny every file."""
        if not self._token:
            return {}
        token = read_token(self._token)
        if (expiry_s := _expiry_s(token)) is not None and expiry_s <= time.time():
            ago = duration(time.time() - expiry_s)
            raise BadInput(f"the token in {self._token} expired {ago} ago: renew it")
        return {"Authorization": f"Bearer {token}"}

    def context(self) -> ssl.SSLContext:
        try:
            stamp = [path.stat().st_mtime_ns for path in self._files if path]
            if self._context is None or stamp != self._stamp:
                self._context, self._stamp, self._trust = self._load(), stamp, None
        except OSError as error:
            named = (str(p) for p in self._files if p)
            raise BadInput(f"cannot load {', '.join(named)}: {error}") from None
        return self._context

    def trust(self) -> wire.Trust:
        """The same for the storage nodes, which therefore need none of these files."""
        self.context()
        if self._trust is None:
            usual = ssl.get_default_verify_paths()
            found = self._authorities or usual.cafile or usual.capath
            try:
                authorities = _authorities_in(Path(found)) if found else b""
                identity = [path.read_bytes() for path in (self._certificate, self._key) if path]
            except OSError as error:
                raise BadInput(f"{error.filename}: {error.strerror}") from None
            self._trust = wire.trust(authorities, b"\n".join(identity))
        return self._trust

    def _load(self) -> ssl.SSLContext:
        if self._authorities and self._authorities.is_dir():
            context = ssl.create_default_context(capath=self._authorities)
        else:
            context = ssl.create_default_context(cafile=self._authorities)
        if self._certificate:
            # With no password given, OpenSSL would stop to ask for one on the terminal.
            context.load_cert_chain(self._certificate, self._key, password="")
        return context
