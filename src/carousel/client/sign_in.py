"""Makes a person's folder from a sign-in at the site's issuer."""

import asyncio
import getpass
import ssl
import sys
import time
import tomllib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import aiohttp
import msgspec

from carousel import config
from carousel.client import tokens
from carousel.config import Site
from carousel.errors import BadInput, Conflict, Unavailable
from carousel.net import http, security
from carousel.protocol.people import LOGIN_PATH, SESSION_PATH, Session

PATIENCE_S, TRY_S, RETRY_S = 30, 10, 0.5


def _ask(link: str) -> str:
    print(f"Open this in a browser, on any machine, and sign in:\n\n  {link}\n", file=sys.stderr)
    return getpass.getpass("Paste the token that it shows: ")


def login(
    url: str,
    folder: Path | str = "cluster",
    authority: Path | str | None = None,
    ask: Callable[[str], str] = _ask,
) -> Session:
    """Sign in at the coordinator `url`, and make `folder` a cluster's folder for `Client`.

    `authority` is the cluster's ca.pem. By default it is the folder's, or else the system's.
    `ask` is given the link to open, and returns the token that the browser shows.
    """
    folder, parts = Path(folder), urlsplit(url)
    is_safe = parts.scheme == "https" or config.is_loopback(parts.hostname or "")
    if parts.scheme not in ("http", "https") or not parts.hostname or not is_safe:
        raise BadInput(f"{url!r} is no coordinator's address, such as https://HOST:7400")
    url, known = f"{parts.scheme}://{parts.netloc}", _earlier_sign_in(folder)
    if known and not authority:
        authority = security.authority_files(known, security.AUTHORITY).certificate
    trust = security.trusting(Path(authority)) if authority else ssl.create_default_context()
    token = ask(f"{url}{LOGIN_PATH}?for=command").strip()
    if not (token.startswith(security.PERSONAL_PREFIX) and token.isalnum() and token.isascii()):
        raise BadInput(f"that is no token: paste the line that begins {security.PERSONAL_PREFIX}")
    with ThreadPoolExecutor(1) as thread:  # a notebook's own thread has a loop already
        session = thread.submit(asyncio.run, _session(url, token, trust)).result()
    if known and tomllib.loads(session.cluster_toml)["id"] != known.cluster.id:
        raise Conflict(f"{folder} is another cluster's folder: name a new one")
    tokens.write_folder(folder, session.cluster_toml.encode(), session.authority.encode(), token)
    return session


def _earlier_sign_in(folder: Path) -> Site | None:
    """Return the folder, if it is a person's. Any other is never overwritten."""
    if not folder.exists() or not any(folder.iterdir()):
        return None
    if {path.name for path in folder.glob("secrets/*.token")} != {"personal.token"}:
        raise Conflict(f"{folder} is in use, and is not from an earlier sign-in: name a new folder")
    return Site(folder)


async def _session(url: str, token: str, trust: ssl.SSLContext) -> Session:
    """Wait through a failover, and for a follower that has yet to hear of the token."""
    deadline = time.monotonic() + PATIENCE_S
    while True:
        try:
            return await _get_session(url, token, trust)
        except Unavailable:
            if time.monotonic() > deadline:
                raise
        await asyncio.sleep(RETRY_S)


async def _get_session(url: str, token: str, trust: ssl.SSLContext) -> Session:
    try:
        async with (
            asyncio.timeout(TRY_S),
            aiohttp.ClientSession(headers={"Authorization": f"Bearer {token}"}) as client,
            client.get(url + SESSION_PATH, ssl=trust, allow_redirects=False) as reply,
        ):
            await http.check(reply)
            return msgspec.json.decode(await reply.read(), type=Session)
    except aiohttp.ClientConnectorCertificateError:
        raise BadInput(
            f"the certificate of {url} is not trusted. Get the cluster's ca.pem from its "
            "operators, and name it with --ca"
        ) from None
    except (*http.UNREACHABLE, msgspec.DecodeError) as error:
        raise http.explain(url, error) from None
