"""Dialling through an HTTP proxy, by CONNECT. TLS then runs from end to end, inside the tunnel."""

import socket
from http.client import HTTPConnection, HTTPException
from urllib.parse import urlsplit

from carousel.config import Site
from carousel.errors import BadInput
from carousel.net import loopback


def check(url: str) -> None:
    try:
        parts = urlsplit(url)
        plain = parts.hostname and parts.port and url.removesuffix("/") == f"http://{parts.netloc}"
    except ValueError:
        plain = False
    if not plain or "@" in url:  # not quoted, since it may hold a password
        raise BadInput("give the proxy as http://HOST:PORT, with no user or password")


def use(site: Site, url: str) -> None:
    """For every connection that this process makes to the cluster from now on."""
    check(url)
    if not site.cluster.tls:
        raise BadInput("a proxy would see the token, since this cluster does not use TLS")
    site.proxy = url


def connect(host: str, port: int, timeout_s: float, proxy: str | None) -> socket.socket:
    """It blocks, and raises OSError."""
    if proxy is None:
        return loopback.connect(host, port, timeout_s)
    tunnel = HTTPConnection(urlsplit(proxy).netloc, timeout=timeout_s)
    tunnel.set_tunnel(host, port)
    try:
        tunnel.connect()
        connection: socket.socket = tunnel.sock.dup()
        return connection
    except HTTPException as error:
        raise ConnectionError(f"{proxy} does not answer as a proxy: {error!r}") from None
    finally:
        tunnel.close()
