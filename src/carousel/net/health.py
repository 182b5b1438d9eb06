"""`/healthz` and `/readyz`, for load balancers and supervisors. They need no token."""

from collections.abc import Callable

from aiohttp import web

PATHS = ALIVE_PATH, READY_PATH = "/healthz", "/readyz"


def routes(is_ready: Callable[[], bool]) -> list[web.RouteDef]:
    """The answers name nothing, since anybody may read them."""

    async def alive(request: web.Request) -> web.Response:
        return web.Response(text="alive\n")

    async def ready(request: web.Request) -> web.Response:
        if is_ready():
            return web.Response(text="ready\n")
        return web.Response(status=503, text="not ready: no leader is in reach\n")

    return [web.get(ALIVE_PATH, alive), web.get(READY_PATH, ready)]
