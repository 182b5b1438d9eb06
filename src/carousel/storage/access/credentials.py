"""What a node shows a site. Tokens and proxies are short-lived, so both are read again."""

import asyncio
import base64
import logging
import math
import shutil
import ssl
import tempfile
import time
import weakref
from collections import Counter
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding
from OpenSSL import crypto

from carousel.common.units import duration, moment
from carousel.config import DoorConfig
from carousel.errors import BadInput
from carousel.net import security
from carousel.storage.access import programs, revocation
from carousel.transfer import wire

log = logging.getLogger(__name__)

COMMAND_TIMEOUT_S = 60
RENEW_S = 600  # how long a command's token is used, if it does not say when it expires
LEAST_RENEW_S = 1  # between two runs of the command, or a quarter of a poll if that is more
LISTS_LOOK_S = 1  # between two looks for a revocation list that was rewritten in place
MARGIN_S = 2  # a certificate must outlast the handshake
WARN_S = 14 * 86_400  # before the end of a certificate or token that lasts at least twice as long
WARN_FRACTION = 1 / 10  # of a shorter one's life, since a timer probably renews that
_PROXY_CERT_INFO = x509.ObjectIdentifier("1.3.6.1.5.5.7.1.14")  # of RFC 3820


class _Claims(msgspec.Struct):
    exp: float
    iat: float | None = None
    nbf: float | None = None


def read_token(path: Path) -> str:
    try:
        return _token_in(path.read_bytes(), f"{path} should hold")
    except OSError as error:
        raise BadInput(f"{path}: {error.strerror}") from None


def _token_in(text: bytes, should: str) -> str:
    if not (token := text.strip()) or not all(ord("!") <= byte <= ord("~") for byte in token):
        raise BadInput(f"{should} a bearer token and nothing else")
    return token.decode()


def _claims(token: str) -> _Claims | None:
    """Return those of a JSON Web Token. Other tokens are opaque."""
    try:
        _, claims, _ = token.split(".")
        return msgspec.json.decode(base64.urlsafe_b64decode(claims + "=="), type=_Claims)
    except (ValueError, msgspec.DecodeError):
        return None


def _expiry_s(token: str) -> float | None:
    return claims.exp if (claims := _claims(token)) else None


def _warning(what: str, from_s: float, until_s: float) -> str | None:
    life_s = until_s - from_s
    lead_s = WARN_S if life_s >= 2 * WARN_S else WARN_FRACTION * life_s
    return f"{what} expires at {moment(until_s)}" if 0 < until_s - time.time() < lead_s else None


def _token_warning(path: Path) -> str | None:
    with suppress(BadInput, OSError):  # the calls report that
        if claims := _claims(read_token(path)):
            from_s = claims.iat or claims.nbf or path.stat().st_mtime
            return _warning(f"the token in {path}", from_s, claims.exp)
    return None


def _authorities_in(paths: Iterable[Path]) -> bytes:
    """A hashed folder has each under two hashes, beside revocation lists and policies. OpenSSL
    passes over a damaged one there, but would refuse a whole file for it.
    """
    found: list[bytes] = []
    for path in paths:
        hashed = filter(_loads, sorted(path.glob("????????.[0-9]"))) if path.is_dir() else [path]
        for pem in (file.read_bytes() for file in hashed if file.is_file()):
            if not any(pem in earlier for earlier in found):
                found.append(pem)
    return b"\n".join(found)


def _loads(authority: Path) -> bool:
    try:
        ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).load_verify_locations(authority)
    except OSError:
        return False
    return True


class _HashedFolder:
    """A PEM file's authorities as a hashed folder, which is all that XRootD's GSI reads."""

    def __init__(self) -> None:
        self._pem, self._files = b"", list[Path]()

    def of(self, file: Path) -> Path:
        """It is made again if the file has changed, or if old temporary files were cleared away."""
        try:
            pem = file.read_bytes()
            if not (self._files and pem == self._pem and all(map(Path.exists, self._files))):
                self._pem, self._files = pem, self._write(x509.load_pem_x509_certificates(pem))
        except (OSError, ValueError) as error:
            raise BadInput(f"cannot make a hashed folder of {file}: {error}") from None
        return self._files[0].parent

    def _write(self, authorities: list[x509.Certificate]) -> list[Path]:
        folder, files, seen = Path(tempfile.mkdtemp(prefix="carousel-")), [], Counter[int]()
        weakref.finalize(self, shutil.rmtree, folder, ignore_errors=True)
        for authority in authorities:
            subject = crypto.X509.from_cryptography(authority).subject_name_hash()
            files.append(folder / f"{subject:08x}.{seen[subject]}")
            files[-1].write_bytes(authority.public_bytes(Encoding.PEM))
            seen[subject] += 1
        return files


class _TokenCommand:
    """Runs `token_command` again when half of its last token's life has passed."""

    def __init__(self, command: list[str], folder: Path, pause_s: float, section: str) -> None:
        self._section = section
        self._command, self._folder, self._pause_s = command, folder, pause_s
        self._token, self._due_s, self._ran_s = "", -math.inf, -math.inf
        self._refused = False  # since the last run
        self.run: asyncio.Task[None] | None = None
        self.error = ""  # of the last run

    def refused(self) -> None:
        self._due_s, self._refused = -math.inf, True

    async def token(self) -> str:
        """While the command runs or fails, its last token serves for as long as that is valid."""
        if not self.run and time.time() >= max(self._due_s, self._ran_s + self._pause_s):
            self.run = asyncio.create_task(self._renew())
        if self.run and (self._refused or not self._is_valid()):
            await asyncio.shield(self.run)
        if self.error and not self._is_valid():
            raise BadInput(self.error)
        return self._token

    def _is_valid(self) -> bool:
        return bool(self._token) and (_expiry_s(self._token) or math.inf) > time.time()

    async def _renew(self) -> None:
        what = f"{self._section} token_command {self._command[0]}"
        try:
            printed = await programs.run(what, self._command, self._folder, COMMAND_TIMEOUT_S)
            self._token, self.error = _token_in(printed, f"{what} should print"), ""
            now_s, expiry_s = time.time(), _expiry_s(self._token)
            self._due_s = (now_s + expiry_s) / 2 if expiry_s else now_s + RENEW_S
        except (BadInput, programs.ProgramFailed) as error:
            log.warning("%s", error)
            self.error = str(error)
        self._ran_s, self._refused, self.run = time.time(), False, None


class Credentials:
    def __init__(self, config: DoorConfig, folder: Path, section: str = "[tape]") -> None:
        """Errors name the `section` of cluster.toml that these settings came from."""
        self._section = section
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
            raise BadInput(f"{section} has a key_file but no certificate_file")
        if self._token and config.token_command:
            raise BadInput(f"{section} takes a token_file or a token_command, but not both")
        pause_s = max(config.poll_s / config.time_scale / 4, LEAST_RENEW_S)
        command = config.token_command
        self._command = _TokenCommand(command, folder, pause_s, section) if command else None
        self._valid_s = -math.inf, math.inf  # from and until when the certificate is
        self._is_proxy = False
        self._files = self._certificate, self._key, self._authorities
        self._stamp: list[int] = []
        self._context: ssl.SSLContext | None = None
        self._list_stamps: revocation.Stamps = {}
        self._lists, self._look_s = revocation.Lists({}), -math.inf  # and when to look again
        self._trust: asyncio.Task[wire.Trust] | None = None
        self._hashed = _HashedFolder()
        if self._token:
            read_token(self._token)
        self._refresh()

    async def aclose(self) -> None:
        if self._command and (run := self._command.run):
            run.cancel()
            await asyncio.wait([run])

    async def headers(self) -> dict[str, str]:
        """An expired token is never sent: EOS would not refuse it, but deny every file."""
        if self._command:
            token, whence = await self._command.token(), f"from {self._section} token_command"
        elif self._token:
            token, whence = read_token(self._token), f"in {self._token}"
        else:
            return {}
        if (expiry_s := _expiry_s(token)) is not None and expiry_s <= time.time():
            ago = duration(time.time() - expiry_s)
            raise BadInput(f"the token {whence} expired {ago} ago: renew it")
        return {"Authorization": f"Bearer {token}"}

    def environment(self) -> dict[str, str]:
        """Name the certificate and the authorities for XRootD's library, which gets no token."""
        self.context()
        found: dict[str, object] = {}
        if self._is_proxy:
            found["X509_USER_PROXY"] = self._certificate
        elif shown := self._certificate:
            found |= {"X509_USER_CERT": shown, "X509_USER_KEY": self._key or shown}
            found["XrdSecGSICREATEPROXY"] = 0
        if trusted := self._authorities:
            found["X509_CERT_DIR"] = trusted if trusted.is_dir() else self._hashed.of(trusted)
        return {name: str(value) for name, value in found.items()}

    def refused(self) -> None:
        """Note that the site did not accept the token."""
        if self._command:
            self._command.refused()

    def warning(self) -> str | None:
        """What will make the credentials lapse soon, unless somebody acts."""
        try:
            self.context()
        except BadInput:
            return None  # the calls report that
        if warning := _warning(f"the certificate in {self._certificate}", *self._valid_s):
            return warning
        if self._token:
            return _token_warning(self._token)
        return (self._command and self._command.error) or None

    def context(self) -> ssl.SSLContext:
        """An expired certificate is never shown. In TLS 1.3 its refusal comes after the call has
        been sent, and looks like a lost reply.
        """
        context = self._refresh()
        if (until_s := self._valid_s[1]) < time.time() + MARGIN_S:
            when = moment(until_s)
            raise BadInput(f"the certificate in {self._certificate} expired at {when}: renew it")
        return context

    def _refresh(self) -> ssl.SSLContext:
        try:
            stamp = [path.stat().st_mtime_ns for path in self._files if path]
            is_new = stamp != self._stamp
            if self._context is None or is_new or time.monotonic() >= self._look_s:
                self._look_s = time.monotonic() + LISTS_LOOK_S
                stamps = revocation.stamps_in(self._authorities) if self._authorities else {}
                if self._context is None or is_new or stamps != self._list_stamps:
                    self._context = self._load(lists := revocation.Lists(stamps))
                    self._stamp, self._list_stamps = stamp, stamps
                    self._lists, self._trust = lists, None
        except (OSError, ValueError) as error:
            named = (str(p) for p in self._files if p)
            raise BadInput(f"cannot load {', '.join(named)}: {error}") from None
        return self._context

    async def trust(self) -> wire.Trust:
        """Return the same as `context` for the storage nodes, which so need none of these files."""
        self.context()
        if self._trust is None or (self._trust.done() and self._trust.exception()):
            self._trust = asyncio.create_task(asyncio.to_thread(self._new_trust, self._lists))
        return await asyncio.shield(self._trust)

    def _new_trust(self, lists: revocation.Lists) -> wire.Trust:
        usual = ssl.get_default_verify_paths()
        system = map(Path, filter(None, (usual.cafile, usual.capath)))
        try:
            authorities = _authorities_in([self._authorities] if self._authorities else system)
            identity = [path.read_bytes() for path in (self._certificate, self._key) if path]
        except OSError as error:
            raise BadInput(f"{error.filename}: {error.strerror}") from None
        return wire.trust(authorities, b"\n".join(identity), lists.keys())

    def _load(self, lists: revocation.Lists) -> ssl.SSLContext:
        if self._authorities and self._authorities.is_dir():
            context = ssl.create_default_context(capath=self._authorities)
        else:
            context = ssl.create_default_context(cafile=self._authorities)
        lists.enforce(security.with_common_rules(context))
        if self._certificate:
            # With no password given, OpenSSL would stop to ask for one on the terminal.
            context.load_cert_chain(self._certificate, self._key, password="")
            chain = x509.load_pem_x509_certificates(self._certificate.read_bytes())
            self._is_proxy = any(it.oid == _PROXY_CERT_INFO for it in chain[0].extensions)
            first_to_end = min(chain, key=lambda certificate: certificate.not_valid_after_utc)
            self._valid_s = (
                first_to_end.not_valid_before_utc.timestamp(),
                first_to_end.not_valid_after_utc.timestamp(),
            )
        return context
