"""What the gateway shows a site. Tokens and proxies are short-lived, so both are read again."""

import ssl
from pathlib import Path

from carousel.config import RestConfig
from carousel.errors import BadInput


def read_token(path: Path) -> str:
    try:
        token = path.read_bytes().strip()
    except OSError as error:
        raise BadInput(f"{path}: {error.strerror}") from None
    if not token or not all(ord("!") <= byte <= ord("~") for byte in token):
        raise BadInput(f"{path} should hold a bearer token and nothing else")
    return token.decode()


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
        self._stamp: list[int] = []
        self._context: ssl.SSLContext | None = None

    def headers(self) -> dict[str, str]:
        return {"Authorization": f"Bearer {read_token(self._token)}"} if self._token else {}

    def context(self) -> ssl.SSLContext:
        try:
            stamp = [path.stat().st_mtime_ns for path in (self._certificate, self._key) if path]
            if self._context is None or stamp != self._stamp:
                self._context, self._stamp = self._load(), stamp
        except OSError as error:
            named = (str(p) for p in (self._certificate, self._key, self._authorities) if p)
            raise BadInput(f"cannot load {', '.join(named)}: {error}") from None
        return self._context

    def _load(self) -> ssl.SSLContext:
        if self._authorities and self._authorities.is_dir():
            context = ssl.create_default_context(capath=self._authorities)
        else:
            context = ssl.create_default_context(cafile=self._authorities)
        if self._certificate:
            # With no password given, OpenSSL would stop to ask for one on the terminal.
            context.load_cert_chain(self._certificate, self._key, password="")
        return context
