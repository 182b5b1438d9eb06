"""The kinds of request that the client's calls are made of. Each is repeated through a failover."""

import asyncio
import io
import tempfile
from collections.abc import (
    AsyncIterator,
    Callable,
    Iterator,
)
from contextlib import AsyncExitStack, asynccontextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeVar

import aiohttp
import msgspec

from carousel.client import reasons
from carousel.client.transport import Transport, copies
from carousel.common import files
from carousel.errors import (
    NotFound,
    TooLarge,
    Unavailable,
)
from carousel.protocol import api, attachments
from carousel.protocol.commands import (
    Sent,
)
from carousel.protocol.people import (
    CALL_HEADER,
)

if TYPE_CHECKING:
    import pyarrow as pa


T = TypeVar("T")


class Requests:
    _transport: Transport

    async def upload(self, table: "pa.Table") -> str:
        """For `submit_upload`. The id holds for an hour, or until another coordinator leads."""
        async with _as_parquet(table) as path:
            return await self._transport.with_leader(lambda url: self._send(url, path))

    async def _get(self, path: str, kind: type[T], **query: str) -> T:
        transport = self._transport
        return await transport.with_leader(
            lambda url: transport.json("GET", url + path, kind, params=query)
        )

    async def _post(self, path: str, kind: type[T], body: object) -> T:
        call, transport = copies(), self._transport
        return await transport.with_leader(lambda url: self._post_to(url + path, kind, body, call))

    async def _post_to(self, url: str, kind: type[T], body: object, call: Iterator[str]) -> T:
        data = aiohttp.BytesPayload(msgspec.json.encode(body), content_type="application/json")
        headers = reasons.headers() | {CALL_HEADER: next(call)}
        return await self._transport.json("POST", url, kind, data=data, headers=headers)

    async def _send_attachment(self, attachment: bytes) -> Sent:
        transport = self._transport
        return await transport.with_leader(
            lambda url: transport.json(
                "POST", url + attachments.PATH, Sent, data=io.BytesIO(attachment)
            )
        )

    async def _send(self, url: str, path: Path) -> str:
        with path.open("rb") as file:
            return (
                await self._transport.json("POST", f"{url}/v1/uploads", api.Upload, data=file)
            ).id

    async def _with_selections(
        self,
        submissions: "list[tuple[api.Submission, pa.Table]]",
        path: str,
        kind: type[T],
        body: Callable[[list[api.Submission]], Any],
    ) -> T:
        """A small selection goes inside the request, and a large one before it."""
        from carousel.client.submission import enclosed

        parts = [(enclosed(each, table), table) for each, table in submissions]

        def naming(uploads: list[str]) -> Any:
            ids, replace = iter(uploads), msgspec.structs.replace
            return body([x if x.table else replace(x, upload=next(ids)) for x, _ in parts])

        large = [table for each, table in parts if not each.table]
        return await self._with_uploads(large, path, kind, naming)

    async def _with_upload(
        self, table: "pa.Table", path: str, kind: type[T], body: Callable[[str], Any]
    ) -> T:
        return await self._with_uploads([table], path, kind, lambda ids: body(ids[0]))

    async def _with_uploads(
        self, tables: "list[pa.Table]", path: str, kind: type[T], body: Callable[[list[str]], Any]
    ) -> T:
        """An upload stays with one leader, so a failover repeats both steps."""
        call = copies()
        async with AsyncExitStack() as stack:
            parquets = [await stack.enter_async_context(_as_parquet(table)) for table in tables]

            async def attempt(url: str) -> T:
                uploads = [await self._send(url, parquet) for parquet in parquets]
                try:
                    return await self._post_to(url + path, kind, body(uploads), call)
                except NotFound as error:
                    if str(error) == api.UPLOAD_GONE:
                        raise Unavailable(str(error)) from None
                    raise

            return await self._transport.with_leader(attempt)

    @asynccontextmanager
    async def _downloaded(self, path: str) -> AsyncIterator[Path]:
        with tempfile.TemporaryDirectory(prefix="carousel-") as folder:
            target = Path(folder) / "table.parquet"

            async def save(response: aiohttp.ClientResponse) -> None:
                with files.replacing(target) as file:
                    async for chunk in response.content.iter_any():
                        file.write(chunk)

            transport = self._transport
            await transport.with_leader(lambda url: transport.request("GET", url + path, save))
            yield target

    async def _table(self, path: str) -> "pa.Table":
        import pyarrow.parquet as pq

        async with self._downloaded(path) as parquet:
            return await asyncio.to_thread(lambda: pq.ParquetFile(parquet).read())


@asynccontextmanager
async def _as_parquet(table: "pa.Table") -> AsyncIterator[Path]:
    import pyarrow.parquet as pq

    if table.num_rows > api.MAX_ROWS:
        raise TooLarge(f"{table.num_rows:,} rows are past the limit of {api.MAX_ROWS:,} at a time")
    with tempfile.TemporaryDirectory(prefix="carousel-") as folder:
        path = Path(folder) / "upload.parquet"
        await asyncio.to_thread(pq.write_table, table, path, compression="zstd")
        yield path
