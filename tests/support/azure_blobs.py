"""As much of Azure's blob service as delivery uses, on loopback."""

import asyncio
import base64
import hashlib
import hmac
import re
from collections import defaultdict
from urllib.parse import unquote

from aiohttp import web

from tests.support.s3_bucket import Bucket


class Blobs(Bucket):
    """As its specification says, any write of a blob drops the blocks that wait for it."""

    def __init__(self) -> None:
        super().__init__()
        self.blocks: dict[str, dict[str, bytes]] = defaultdict(dict)
        self.looked = asyncio.Event()  # at a blob, since it was cleared
        self.before_block = None

    @property
    def environment(self) -> dict[str, str]:
        """With a key given, the library asks nobody else for one."""
        return {
            "AZURE_STORAGE_ACCOUNT_NAME": "account",
            "AZURE_STORAGE_ACCOUNT_KEY": base64.b64encode(b"made-up").decode(),
            "AZURE_STORAGE_ENDPOINT": f"http://127.0.0.1:{self.port}",
        }

    def write(self, key: str, data: bytes) -> None:
        self.objects[key] = data
        self.blocks.pop(key, None)

    async def _handle(self, request: web.Request) -> web.Response:
        key, body, part = (
            request.match_info.get("key"),
            await request.read(),
            request.query.get("comp"),
        )
        if request.method == "DELETE" and not _well_signed(request):
            return web.Response(status=403, text="<Error><Code>AuthenticationFailed</Code></Error>")
        if part == "block":
            if self.before_block:
                await self.before_block()
            self.blocks[key][request.query["blockid"]] = body
        elif part == "blocklist":
            wanted = re.findall("<Uncommitted>(.*?)<", body.decode())
            if not self.blocks[key].keys() >= {*wanted}:
                return web.Response(status=400, text="<Error><Code>InvalidBlockList</Code></Error>")
            self.write(key, b"".join(self.blocks[key][block] for block in wanted))
        elif part == "batch":
            for path in map(unquote, re.findall(r"DELETE \S*/results/(\S+?)[ ?]", body.decode())):
                if self.before:
                    await self.before("DELETE", path)
                self.objects.pop(path, None)
            done = "--b\r\nContent-Type: application/http\r\nContent-ID: 0\r\n\r\n"
            done += "HTTP/1.1 202 Accepted\r\nx-ms-version: 2018-11-09\r\n\r\n--b--\r\n"
            kind = {"Content-Type": "multipart/mixed; boundary=b"}
            return web.Response(status=202, body=done.encode(), headers=kind)
        else:
            answer = await super()._handle(request)
            if request.method == "HEAD":
                self.looked.set()
            return answer
        return web.Response(status=201, headers={"ETag": hashlib.sha1(body).hexdigest()})


def _well_signed(request: web.Request) -> bool:
    """As the specification of a service SAS says, the path is signed without percent-encoding."""
    query = {**request.query, "path": f"/blob{request.path}"}
    names = "sp st se path si sip spr sv sr snapshot ses rscc rscd rsce rscl rsct"
    text = "\n".join(query.get(name, "") for name in names.split())
    return (
        query["sig"] == base64.b64encode(hmac.digest(b"made-up", text.encode(), "sha256")).decode()
    )
