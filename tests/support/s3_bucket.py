"""As much of S3, or of Google's XML API, as delivery uses, on loopback."""

import asyncio
import contextlib
import hashlib
import json
from collections.abc import AsyncIterator, Awaitable, Callable

from aiohttp import web
from cryptography.hazmat.primitives.asymmetric import rsa
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from carousel.net.ports import free_port
from carousel.protocol.delivery import MANIFESTS
from tests.support import s3_servers

RESERVE = f"{MANIFESTS}/.reserve"


class Bucket:
    def __init__(self) -> None:
        self.port = free_port()
        self.objects: dict[str, bytes] = {}
        self.garbles = False  # all but the tiniest objects
        self.lists = True  # without that right, S3 answers 403 for a key that it lacks
        self.forbidden: set[str] = set()  # methods
        self.slow_upload = asyncio.Event()  # while it is clear, the first multipart upload waits
        self.slow_upload.set()
        self.uploads: list[dict[int, bytes]] = []
        self.completing = False  # that upload has come so far
        self.aborted: list[int] = []
        self.google = False
        self.unreadable: set[str] = set()  # keys
        self.closed = False  # for maintenance, with a page whose status is 200
        self.locked: set[str] = set()
        self.bad_keys: set[str] = set()
        self.before: Callable[[str, str], Awaitable[object]] | None = None  # given method and key

    def google_environment(self) -> dict[str, str]:
        """With a key given, and this server as its issuer, no library asks anyone else."""
        self.google, url = True, f"http://127.0.0.1:{self.port}"
        private = rsa.generate_private_key(65537, 2048).private_bytes(
            Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()
        )
        key = {"client_email": "a@b.invalid", "token_uri": f"{url}/token"}
        key |= {"private_key": private.decode()}
        return {"STORAGE_EMULATOR_HOST": url, "GOOGLE_SERVICE_ACCOUNT_KEY": json.dumps(key)}

    @property
    def files(self) -> dict[str, bytes]:
        """Its objects, but for the manifests."""
        return {key: data for key, data in self.objects.items() if MANIFESTS not in key}

    @property
    def unreserved(self) -> dict[str, bytes]:
        """Its objects, but for the one that keeps room for tombstones."""
        return {key: it for key, it in self.objects.items() if not key.endswith(RESERVE)}

    @property
    def environment(self) -> dict[str, str]:
        return s3_servers.environment(self.port)

    @contextlib.asynccontextmanager
    async def up(self) -> AsyncIterator[None]:
        app = web.Application(client_max_size=1 << 30)
        app.router.add_route("*", "/results/{key:.*}", self._handle)
        app.router.add_post("/results", self._handle)
        app.router.add_get("/results", self._list)
        app.router.add_post("/token", self._token)
        runner = web.AppRunner(app, shutdown_timeout=0.1)
        await runner.setup()
        await web.TCPSite(runner, "127.0.0.1", self.port).start()
        try:
            yield
        finally:
            await runner.cleanup()

    async def _token(self, request: web.Request) -> web.Response:
        return web.json_response({"access_token": "made-up", "expires_in": 3_600})

    async def _list(self, request: web.Request) -> web.Response:
        """Two keys to a page."""
        if "uploads" in request.query or not self.lists:
            return web.Response(status=403, text="<Error><Code>AccessDenied</Code></Error>")
        prefix, after = request.query["prefix"], request.query.get("continuation-token")
        after = after or request.query["start-after"]
        keys = sorted(key for key in self.objects if key.startswith(prefix) and key > after)
        rows = "".join(f"<Contents><Key>{key}</Key></Contents>" for key in keys[:2])
        rows += f"<NextContinuationToken>{keys[1]}</NextContinuationToken>" if keys[2:] else ""
        more = str(len(keys) > 2).lower()
        return web.Response(text=f"<Result><IsTruncated>{more}</IsTruncated>{rows}</Result>")

    async def _handle(self, request: web.Request) -> web.Response:
        key, query, body = request.match_info["key"], request.query, await request.read()
        headers = {"ETag": hashlib.sha1(body).hexdigest()}
        stranger = self.google and request.headers.get("Authorization") != "Bearer made-up"
        if self.before:
            await self.before(request.method, key)
        if self.closed:
            return web.Response(text="<html>Back soon.</html>")
        if key in self.bad_keys:
            return web.Response(status=400, text="<Error><Code>KeyTooLongError</Code></Error>")
        closed = key in self.unreadable and request.method in ("GET", "HEAD")
        if stranger or closed or key in self.locked or request.method in self.forbidden:
            return web.Response(status=403, text="<Error><Code>AccessDenied</Code></Error>")
        if "uploads" in query:
            self.uploads.append({})
            number = len(self.uploads) - 1
            return web.Response(text=f"<Result><UploadId>{number}</UploadId></Result>")
        if "partNumber" in query:
            self.uploads[int(query["uploadId"])][int(query["partNumber"])] = body
        elif request.method == "POST":
            number = int(query["uploadId"])
            if not (key.endswith(".probe") or self.completing):
                self.completing = True
                await self.slow_upload.wait()
            if self.google and "x-goog-if-generation-match" in request.headers:
                return web.Response(status=400)
            if not self._allows(request, key):
                return web.Response(status=412)
            self.objects[key] = b"".join(part for _, part in sorted(self.uploads[number].items()))
            tag = self._tags(key)["ETag"]
            return web.Response(text=f"<Result><ETag>{tag}</ETag></Result>")
        elif request.method == "PUT":
            if not self._allows(request, key):
                return web.Response(status=412)
            self.objects[key] = body[::-1] if self.garbles and len(body) > 100 else body
            headers = self._tags(key)
        elif request.method == "DELETE" and "uploadId" in query:
            self.aborted.append(int(query["uploadId"]))
        elif request.method == "DELETE":
            self.objects.pop(key, None)
        elif key not in self.objects:
            return web.Response(status=404 if self.lists else 403)
        else:
            return self._get(request, key)
        return web.Response(headers=headers)

    def _tags(self, key: str) -> dict[str, str]:
        digest = hashlib.sha1(self.objects[key]).hexdigest()
        generation = {"x-goog-generation": str(int(digest[:12], 16))} if self.google else {}
        return {"ETag": f'"{digest}"'} | generation

    def _allows(self, request: web.Request, key: str) -> bool:
        asked, tags = request.headers, self._tags(key) if key in self.objects else {}
        if self.google:
            generation = tags.get("x-goog-generation", "0")
            return asked.get("x-goog-if-generation-match", generation) == generation
        tag = tags.get("ETag")
        return not (tag and "If-None-Match" in asked) and asked.get("If-Match", tag) == tag

    def _get(self, request: web.Request, key: str) -> web.Response:
        data = self.objects[key]
        headers = self._tags(key) | {"Last-Modified": "Mon, 04 Jan 2027 00:00:00 GMT"}
        if "Range" not in request.headers:
            return web.Response(body=data, headers=headers | {"Content-Length": str(len(data))})
        span = request.http_range
        headers["Content-Range"] = f"bytes {span.start}-{span.stop - 1}/{len(data)}"
        return web.Response(status=206, body=data[span], headers=headers)
