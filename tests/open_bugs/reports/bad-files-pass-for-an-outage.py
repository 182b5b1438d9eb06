"""T8: a file that cannot be read holds only the tasks that need it, and `wait` then exits with 3.

Trigger: a healthy site cannot read the twelve files of one cartridge, and serves all others.
Expected: their tasks are held as unreadable. Got: "the tape site fails every file", and no end.
"""

import itertools
import json
import re
import sys
import threading
import zlib
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import rig

FILES = {f"/raw/f{n:02}": bytes([n]) * 1000 for n in range(24)}
served, requests, ids = dict(FILES), {}, itertools.count()


class Site(BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def answer(self, body, status=200):
        data = body if isinstance(body, bytes) else json.dumps(body).encode()
        self.send_response(status)
        self.send_header("Content-Length", len(data))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(data)

    def do_GET(self):
        if self.path.startswith("/.well-known/"):
            uri = f"http://127.0.0.1:{self.server.server_port}/api"
            self.answer({"sitename": "test", "endpoints": [{"uri": uri, "version": "v1"}]})
        elif self.path.startswith("/api/stage/"):
            done, failed = {"state": "COMPLETED"}, {"state": "FAILED", "error": "read error"}
            paths = requests[self.path.split("/")[3]]
            self.answer(
                {"files": [{"path": p, **(done if p in served else failed)} for p in paths]}
            )
        elif self.path in served:
            self.answer(served[self.path])
        else:
            self.answer({"status": 404, "title": "no such file"}, 404)

    do_HEAD = do_GET

    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        if self.path == "/api/stage":
            requests[name := f"r{next(ids)}"] = [file["path"] for file in body["files"]]
            self.answer({"requestId": name}, 201)
        elif self.path == "/api/archiveinfo":
            there, gone = {"locality": "DISK_AND_TAPE"}, {"locality": "TAPE"}
            self.answer([{"path": p, **(there if p in served else gone)} for p in body["paths"]])
        else:
            self.answer({})

    def do_DELETE(self):
        self.answer({})


def scene(cluster, trigger):
    lost = list(FILES)[12 if trigger else 22 :]
    for name in lost:
        del served[name]
    site = ThreadingHTTPServer(("127.0.0.1", 0), Site)
    threading.Thread(target=site.serve_forever, daemon=True).start()
    cluster.run("init", "--port", 0, "--cap", "1MB")
    cluster.write("cluster/site.token", "test")
    settings = cluster.folder / "cluster/cluster.toml"
    tape = (
        f'[tape]\nkind = "rest"\nurl = "http://127.0.0.1:{site.server_port}"\ndrives = 1\n'
        'staged_bytes = 100000000\ntoken_file = "site.token"\ntime_scale = 300\n\n'
    )
    settings.write_text(re.sub(r"(?s)\[tape\].*?\n\n", tape, settings.read_text()))
    rows = [
        f"{name},V{n // 12},{n + 1},1000,{zlib.adler32(data):08x}\n"
        for n, (name, data) in enumerate(FILES.items())
    ]
    cluster.write("files.csv", "file,cartridge,order,size,adler32\n" + "".join(rows))
    cluster.run("up")
    cluster.run("inventory", "add", "files.csv")
    cluster.submit("a", rig.COPY, 'inputs.files = ["*"]')
    code = cluster.run("wait", "a", "--timeout", "120s", must=False).returncode
    books = cluster.books("a")
    rig.need(books["committed"] == len(served), f"the sound files are done: {books}")
    if code != 3 or books["unreadable"] != len(lost):
        return f"wait gave {code}; {books['unreadable']} of {len(lost)} held; {books['why']['message']}"


rig.main(scene)
