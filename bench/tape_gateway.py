#!/usr/bin/env python3
"""How many real bytes a second the REST gateway copies, from a site that has every file on disk.

The simulated site is one Python process and would set the pace, so this one only calls sendfile.
`--movers 0` copies in the gateway's own process.
"""

import argparse
import json
import os
import tempfile
import threading
import zlib
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import polars as pl
import uvloop
from tape import CAP_BYTES, Feeder, feed

from carousel.config import RestConfig
from carousel.site import init
from carousel.tape.rest.schema import DISCOVERY_PATH

FILE_BYTES = 500 * 10**6
DRIVES = 4


class WarmSite(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def answer(self, body: object, status: int = 200) -> None:
        data = json.dumps(body).encode()
        self.head(status, len(data))
        self.wfile.write(data)

    def head(self, status: int, length: int) -> None:
        self.send_response_only(status)
        self.send_header("Content-Length", str(length))
        self.end_headers()

    def do_POST(self) -> None:
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        name = str(threading.get_ident()) + os.urandom(4).hex()
        self.server.requests[name] = body.get("files")
        self.answer({"requestId": name}, 201)

    def do_DELETE(self) -> None:
        self.answer({})

    def do_GET(self) -> None:
        if self.path == DISCOVERY_PATH:
            endpoint = {"uri": f"http://{self.headers['Host']}/api", "version": "v1"}
            self.answer({"sitename": "warm", "endpoints": [endpoint]})
        elif self.path.startswith("/api/"):
            files = self.server.requests[self.path.rpartition("/")[2]]
            self.answer({"files": [file | {"state": "COMPLETED"} for file in files]})
        else:
            self.head(200, FILE_BYTES)
            with self.server.source.open("rb") as file:
                self.connection.sendfile(file)


def measure(folder: Path, args: argparse.Namespace) -> dict:
    data = os.urandom(FILE_BYTES)
    server = ThreadingHTTPServer(("127.0.0.1", 0), WarmSite)
    server.requests, server.source = {}, folder / "source"
    server.source.write_bytes(data)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    config = RestConfig(
        url=f"http://127.0.0.1:{server.server_port}",
        drives=DRIVES,
        staged_bytes=16 * FILE_BYTES,
        time_scale=10_000,
        movers=args.movers,
    )
    site = init.create(
        folder / "cluster",
        cap_bytes=CAP_BYTES,
        coordinators=1,
        storage=args.nodes,
        tape=config,
        free_ports=True,
    )
    row = pl.int_range(args.files)
    files = pl.select(
        file=pl.format("/raw/{}", row),
        cartridge=pl.format("HX{}", row // (args.files // DRIVES)),
        size=FILE_BYTES,
        adler32=pl.lit(f"{zlib.adler32(data):08x}"),
    )
    feeder = Feeder(site, files, args.files)
    wall_s = uvloop.run(feed(site, feeder, folder / "journal"))["wall_s"]
    rate = (args.files - feeder.failed) * FILE_BYTES / wall_s / 1e9
    return vars(args) | {"failed": feeder.failed, "gb_per_s": round(rate, 2)}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--movers", type=int, default=16)
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--files", type=int, default=48, help="of 500 MB")
    with tempfile.TemporaryDirectory() as scratch:
        print(json.dumps(measure(Path(scratch), parser.parse_args())))
