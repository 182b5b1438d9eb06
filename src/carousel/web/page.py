"""The live page. Its files hold no data, so they need no token; the page asks for one."""

from importlib.resources import files
from pathlib import PurePosixPath

from aiohttp import web

_STATIC = ("style.css", "text.js", "charts.js", "history.js", "ring.js", "panels.js", "live.js")
_FILES = {"/": "index.html"} | {f"/static/{name}": name for name in _STATIC}

_TYPES = {".html": "text/html", ".css": "text/css", ".js": "text/javascript"}
_HEADERS = {
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; "
        "img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
    ),
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-cache",
}


def asset(name: str) -> str:
    return (files("carousel.web") / "static" / name).read_text(encoding="utf-8")


def routes() -> list[web.RouteDef]:
    texts = {path: asset(name) for path, name in _FILES.items()}

    async def serve(request: web.Request) -> web.Response:
        kind = _TYPES[PurePosixPath(_FILES[request.path]).suffix]
        return web.Response(text=texts[request.path], content_type=kind, headers=_HEADERS)

    return [web.get(path, serve) for path in _FILES]
