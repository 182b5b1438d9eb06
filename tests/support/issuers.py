"""A real OpenID Connect issuer on loopback, behind a proxy that can change its ID tokens."""

import base64
import http.client
import json
import shutil
import signal
import subprocess
import threading
import urllib.error
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from carousel.common import files
from carousel.config import Site
from carousel.net import ports, security
from tests.support.sites import eventually

PROGRAM = "oidc-provider-mock"
needs_issuer = pytest.mark.skipif(not shutil.which(PROGRAM), reason=f"needs {PROGRAM}")


class Issuer:
    def __init__(self) -> None:
        self.port, self.url = ports.free_port(), ""
        self.change_id_token = lambda token: token
        self.client_id: str | None = None  # the proxy puts it in place of the cluster's
        self._process: subprocess.Popen[bytes] | None = None

    def start(self, *options: str) -> None:
        """Each start draws a new signing key."""
        self.stop()
        words = [PROGRAM, "--port", str(self.port), "--require-nonce", "true", *options]
        self._process = subprocess.Popen(words, stderr=subprocess.DEVNULL)
        eventually(self._answers, 120)

    def stop(self) -> None:
        if self._process:
            self._process.kill()
            self._process.wait()
            self._process = None

    @contextmanager
    def paused(self) -> Iterator[None]:
        self._process.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            self._process.send_signal(signal.SIGCONT)

    def keys(self) -> bytes:
        with urllib.request.urlopen(f"{self.url}/jwks") as reply:
            return reply.read()

    def add(self, subject: str, name: str, *groups: str) -> None:
        claims = json.dumps({"preferred_username": name, "groups": groups}).encode()
        url, headers = f"{self.url}/users/{subject}", {"Content-Type": "application/json"}
        urllib.request.urlopen(urllib.request.Request(url, claims, headers, method="PUT")).close()

    def _answers(self) -> bool:
        try:
            return bool(self.keys())
        except OSError:
            return False


def _proxy_to(issuer: Issuer) -> type[BaseHTTPRequestHandler]:
    class Proxy(BaseHTTPRequestHandler):
        def do_GET(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            path, headers = self.path, dict(self.headers)
            if issuer.client_id:
                path = path.replace("client_id=carousel", f"client_id={issuer.client_id}")
                if "Authorization" in headers:
                    pair = base64.b64encode(f"{issuer.client_id}:secret".encode()).decode()
                    headers["Authorization"] = f"Basic {pair}"
            connection = http.client.HTTPConnection("127.0.0.1", issuer.port)
            try:
                connection.request(self.command, path, body, headers)
                data = (reply := connection.getresponse()).read()
            except OSError:
                return self.send_error(502)
            finally:
                connection.close()
            if b'"id_token"' in data and "token" in path:
                token = json.loads(data)
                token["id_token"] = issuer.change_id_token(token["id_token"])
                data = json.dumps(token).encode()
            self.send_response(reply.status)
            for name in ("Content-Type", "Location"):
                if reply.getheader(name):
                    self.send_header(name, reply.getheader(name))
            self.send_header("Content-Length", str(len(data)))
            self.end_headers()
            self.wfile.write(data)

        do_POST = do_PUT = do_GET

        def log_message(self, *_):
            pass

    return Proxy


@contextmanager
def running() -> Iterator[Issuer]:
    issuer = Issuer()
    with ThreadingHTTPServer(("127.0.0.1", 0), _proxy_to(issuer)) as server:
        issuer.url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever).start()
        try:
            issuer.start()
            yield issuer
        finally:
            issuer.stop()
            server.shutdown()


def give_secret(site: Site) -> None:
    files.write_atomic(security.login_secret_path(site), b"any will do\n", files.OWNER_ONLY)


def browse(link: str, subject: str, *handlers: urllib.request.BaseHandler) -> str:
    """Follow the link, sign in at the issuer's form, and return the text of the last page."""
    browser = urllib.request.build_opener(urllib.request.HTTPCookieProcessor(), *handlers)
    try:
        with browser.open(link) as form, browser.open(form.url, f"sub={subject}".encode()) as page:
            return page.read().decode()
    except urllib.error.HTTPError as error:
        with error:
            return error.read().decode()
