#!/usr/bin/env python3
"""Time `inventory scan` into a real coordinator, and again with nothing new: scan.py FILES.

A made-up WebDAV server lists so many files of 2 GB, in folders of 2,000 or of `--folder`.
"""

import argparse
import os
import subprocess
import tempfile
import threading
import time
from email.utils import formatdate
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from carousel.config import RestConfig
from carousel.site import init
from carousel.site.local import CAROUSEL, LocalCluster

ROW = "<response><href>{}</href><propstat><prop>{}</prop></propstat></response>"
FOLDER = "<resourcetype><collection/></resourcetype>"
FILE = "<getcontentlength>2000000000</getcontentlength><getlastmodified>{}</getlastmodified>"


def serve(folders: int, each: int) -> str:
    class Handler(BaseHTTPRequestHandler):
        wbufsize = 1 << 16

        def log_message(self, *_: object) -> None:
            """The gateway keeps looking for a Tape REST API here."""

        def do_PROPFIND(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_response_only(207)
            self.end_headers()
            file = FILE.format(formatdate(hash(self.path) % 10**9, usegmt=True))
            count, facts = (folders, FOLDER) if self.path == "/" else (each, file)
            self.wfile.write(b'<multistatus xmlns="DAV:">')
            for number in range(count):
                self.wfile.write(ROW.format(f"{self.path}helix.raw.{number:07}", facts).encode())
            self.wfile.write(b"</multistatus>")

    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", type=int)
    parser.add_argument("--folder", type=int, default=2_000)
    args = parser.parse_args()
    url = serve(args.files // args.folder, args.folder)
    with tempfile.TemporaryDirectory() as scratch:
        tape = RestConfig(url=url, drives=24, staged_bytes=1)
        keys = {"cap_bytes": 10**9, "coordinators": 1, "storage": 2, "free_ports": True}
        site = init.create(Path(scratch) / "cluster", tape=tape, **keys)
        with LocalCluster(site) as cluster:
            cluster.start()
            cluster.wait_ready()
            for _ in ("first", "again"):
                began = time.monotonic()
                words = [*CAROUSEL, "inventory", "scan", url, "--cluster", site.folder]
                used = os.wait4(subprocess.Popen(words).pid, 0)[2]
                print(
                    f"{time.monotonic() - began:.1f} s; the client took "
                    f"{used.ru_utime + used.ru_stime:.1f} s of CPU and {used.ru_maxrss >> 10} MB",
                    flush=True,
                )


if __name__ == "__main__":
    main()
