#!/usr/bin/env python3
"""How many real bytes a second storage nodes fetch on the gateway's orders,
from a site that has every file on disk.

The simulated site is one Python process and would set the pace, so this one redirects each
download, as dCache does, to a pool that has a process for each connection and only sends a file.
"""

import argparse
import contextlib
import json
import multiprocessing
import os
import socket
import socketserver
import ssl
import tempfile
import threading
import zlib
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import polars as pl
import uvloop
from tape import CAP_BYTES, StepTaskQueue, feed

from carousel.config import RestConfig
from carousel.net import security
from carousel.site import init
from carousel.tape.rest.schema import DISCOVERY_PATH

FILE_BYTES = 500 * 10**6
PIECE_BYTES = 10**6


class WarmSite(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def answer(self, body: object, status: int = 200) -> None:
        data = json.dumps(body).encode()
        self.head(status, len(data))
        self.wfile.write(data)

    def head(self, status: int, length: int, **headers: str) -> None:
        self.send_response_only(status)
        for name, value in headers.items():
            self.send_header(name, value)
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
            endpoint = {"uri": f"{self.server.url}/api", "version": "v1"}
            self.answer({"sitename": "warm", "endpoints": [endpoint]})
        elif self.path.startswith("/api/"):
            files = self.server.requests[self.path.rpartition("/")[2]]
            self.answer({"files": [file | {"state": "COMPLETED"} for file in files]})
        else:
            self.head(307, 0, Location=self.server.pool_url + self.path)


class Pool(WarmSite):
    def do_GET(self) -> None:
        self.head(200, FILE_BYTES)
        self.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, True)
        for _ in range(FILE_BYTES // PIECE_BYTES):
            self.connection.sendall(self.server.piece)
        self.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, False)


class PortDemux(HTTPServer):
    request_queue_size = 1_024
    context: ssl.SSLContext | None = None

    def finish_request(self, request, address) -> None:
        with contextlib.suppress(OSError):
            if self.context:
                request = self.context.wrap_socket(request, server_side=True)
            super().finish_request(request, address)


class ThreadingDoor(socketserver.ThreadingMixIn, PortDemux):
    daemon_threads = True


class ForkingDoor(socketserver.ForkingMixIn, PortDemux):
    max_children = 1_024


def measure(folder: Path, args: argparse.Namespace) -> dict:
    server, pool = ThreadingDoor(("127.0.0.1", 0), WarmSite), ForkingDoor(("127.0.0.1", 0), Pool)
    server.url, server.pool_url = (
        f"{'https' if args.tls else 'http'}://127.0.0.1:{door.server_port}"
        for door in (server, pool)
    )
    server.requests, pool.piece = {}, os.urandom(PIECE_BYTES)
    adler32 = zlib.adler32(pool.piece * (FILE_BYTES // PIECE_BYTES))
    config = RestConfig(
        url=server.url,
        drives=args.drives,
        staged_bytes=args.at_once * FILE_BYTES,
        time_scale=1_000,
        authorities="secrets/ca.pem" if args.tls else None,
    )
    site = init.create(
        folder / "cluster",
        cap_bytes=CAP_BYTES,
        coordinators=1,
        storage=args.nodes,
        tape=config,
        tls=args.tls,
        free_ports=True,
    )
    server.context = pool.context = security.server_ssl(site, "c1")
    multiprocessing.get_context("fork").Process(target=pool.serve_forever, daemon=True).start()
    threading.Thread(target=server.serve_forever, daemon=True).start()
    row = pl.int_range(args.files)
    files = pl.select(
        file=pl.format("/raw/{}", row),
        cartridge=pl.format("HX{}", row // (args.files // args.drives)),
        size=FILE_BYTES,
        adler32=pl.lit(f"{adler32:08x}"),
    )
    step_queue = StepTaskQueue(site, files, args.files)
    figures = uvloop.run(feed(site, step_queue, folder / "journal"))
    figures["gb_per_s"] = (args.files - step_queue.failed) * FILE_BYTES / figures["wall_s"] / 1e9
    return {"failed": step_queue.failed} | {key: round(value, 2) for key, value in figures.items()}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--drives", type=int, default=8)
    parser.add_argument("--at-once", type=int, default=32, help="files that the site may hold")
    parser.add_argument("--tls", action="store_true", help="from the site")
    parser.add_argument("--files", type=int, default=80, help="of 500 MB")
    with tempfile.TemporaryDirectory() as scratch:
        print(json.dumps(measure(Path(scratch), parser.parse_args())))
