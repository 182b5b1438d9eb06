"""How to reach the coordinators over plain HTTP, from an operator's folder."""

import functools
import ssl
import tomllib
import urllib.request
from pathlib import Path

from carousel.config import Site
from carousel.net import security

# The largest page. All campaigns of a run must fit on it.
STATUS = "/v1/status?limit=500"


def config(cluster: Path) -> dict:
    return tomllib.loads((cluster / "cluster.toml").read_text())


def urls(cluster: Path) -> dict[str, str]:
    site = config(cluster)
    scheme = "https" if site["tls"] else "http"
    return {c["name"]: f"{scheme}://{c['host']}:{c['port']}" for c in site["coordinator"]}


def tls(cluster: Path) -> ssl.SSLContext | None:
    return _trusting((cluster / "secrets/ca.pem").read_text()) if config(cluster)["tls"] else None


@functools.cache
def _trusting(authorities: str) -> ssl.SSLContext:
    return ssl.create_default_context(cadata=authorities)


def opener(cluster: Path) -> urllib.request.OpenerDirector:
    https = urllib.request.HTTPSHandler(context=tls(cluster))
    return urllib.request.build_opener(urllib.request.ProxyHandler({}), https)


def headers(cluster: Path) -> dict[str, str]:
    return {"Authorization": f"Bearer {security.token(Site(cluster), 'operator')}"}
