"""The live page. Its files hold no data, so they need no token; the page asks for one."""

import json
import re
from collections.abc import Callable, Mapping
from importlib.resources import files
from pathlib import PurePosixPath

import msgspec
from aiohttp import web

from carousel.protocol.alarm_guides import GUIDES, URGENCY

_STATIC = (
    "style.css", "text.js", "charts.js", "history.js", "ring.js", "panels.js",
    "crowd.js", "details.js", "live.js",
)  # fmt: skip
_FILES = {"/": "index.html"} | {f"/static/{name}": name for name in _STATIC}

_TYPES = {".html": "text/html", ".css": "text/css", ".js": "text/javascript"}
_POLICY = (
    "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self' {others}; "
    "img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
)
_HEADERS = {
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-cache",
}
# A page whose own coordinator has gone asks the others for these. Any origin may ask, since the
# token is no cookie: a browser sends it only for a page that has it.
_READS = (
    "/v1/status", "/v1/cartridges", "/v1/history", "/v1/story", "/v1/campaigns",
    "/v1/campaigns/{name}", "/v1/campaigns/{name}/failures",
)  # fmt: skip
_GUIDES = msgspec.json.encode({"kinds": GUIDES, "urgency": URGENCY}).decode()
_PREFLIGHT = {"Access-Control-Allow-Headers": "Authorization", "Access-Control-Max-Age": "600"}


def asset(name: str) -> str:
    return (files("carousel.web") / "static" / name).read_text(encoding="utf-8")


def reads(request: web.Request) -> bool:
    """Say whether the request is for something that the page reads."""
    resource = request.match_info.route.resource
    return resource is not None and resource.canonical in _READS


def add_to(
    app: web.Application,
    coordinators: Callable[[], Mapping[str, str]],
    has_issuer: Callable[[], bool] = bool,
) -> None:
    """`coordinators` gives the present URL of each, by name."""
    texts = {path: asset(name) for path, name in _FILES.items()}

    async def serve(request: web.Request) -> web.Response:
        text, urls = texts[request.path], coordinators()
        if request.path == "/static/live.js":
            text += f"\nstart({json.dumps(urls)}, {_GUIDES}, {json.dumps(has_issuer())});\n"
        # A policy cannot name an IPv6 address, only its port.
        others = " ".join(re.sub(r"\[.*]", "*", url) for url in urls.values())
        headers = _HEADERS | {"Content-Security-Policy": _POLICY.format(others=others)}
        kind = _TYPES[PurePosixPath(_FILES[request.path]).suffix]
        return web.Response(text=text, content_type=kind, headers=headers)

    async def preflight(request: web.Request) -> web.Response:
        return web.Response(status=204, headers=_PREFLIGHT)

    async def share(request: web.Request, response: web.StreamResponse) -> None:
        if reads(request):
            response.headers["Access-Control-Allow-Origin"] = "*"

    app.add_routes([web.get(path, serve) for path in _FILES])
    app.add_routes([web.options(path, preflight) for path in _READS])
    app.on_response_prepare.append(share)
