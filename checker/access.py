"""How to reach the coordinators over plain HTTP, from an operator's folder."""

import ssl
import tomllib
from pathlib import Path

# The largest page. All campaigns of a run must fit on it.
STATUS = "/v1/status?limit=500"


def config(cluster: Path) -> dict:
    return tomllib.loads((cluster / "cluster.toml").read_text())


def urls(cluster: Path) -> dict[str, str]:
    site = config(cluster)
    scheme = "https" if site["tls"] else "http"
    return {c["name"]: f"{scheme}://{c['host']}:{c['port']}" for c in site["coordinator"]}


def tls(cluster: Path) -> ssl.SSLContext | None:
    if not config(cluster)["tls"]:
        return None
    return ssl.create_default_context(cafile=cluster / "secrets/ca.pem")


def headers(cluster: Path) -> dict[str, str]:
    return {"Authorization": f"Bearer {(cluster / 'secrets/operator.token').read_text().strip()}"}
