"""A real XRootD server that takes files over HTTPS, from WLCG tokens and X.509 proxies."""

import base64
import contextlib
import datetime as dt
import http.server
import ipaddress
import json
import os
import secrets
import shutil
import ssl
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import padding, rsa

from carousel.common import files
from carousel.consensus import die_with_parent
from carousel.net.ports import free_port
from tests.support.sites import eventually

needs_xrootd = pytest.mark.skipif(not shutil.which("xrootd"), reason="XRootD is not installed")
PEM = serialization.Encoding.PEM
WRITING = "storage.read:/ storage.create:/ storage.modify:/"
# RFC 3820's proxyCertInfo, with the policy "inherit all".
PROXY = x509.UnrecognizedExtension(
    x509.ObjectIdentifier("1.3.6.1.5.5.7.1.14"), bytes.fromhex("300c300a06082b06010505071501")
)
SETTINGS = """
xrd.port {port}
xrd.protocol XrdHttp:{port} libXrdHttp.so
xrd.allow host localhost
xrd.allow host 127.0.0.1
xrd.tls {site}/host.pem {site}/host.pem
xrd.tlsca certfile {site}/ca.pem
all.adminpath {site}/{port}
all.pidpath {site}/{port}
all.export /out
all.export /.well-known r/o
oss.localroot {site}/disk
ofs.authorize
acc.authdb {site}/rights
ofs.authlib ++ libXrdAccSciTokens.so config={site}/issuers
http.header2cgi Authorization authz
http.gridmap {site}/gridmap
xrootd.seclib libXrdSec.so
sec.protocol ztn
sec.protocol gsi -certdir:{site}/authorities -cert:{site}/host.pem -key:{site}/host.pem \\
    -gridmap:{site}/gridmap -crl:0
"""
CHECKSUMS = "xrootd.chksum adler32"


def issue(name, by, extensions, life_s=86_400, prefix=()):
    key, now = rsa.generate_private_key(65537, 2048), dt.datetime.now(dt.UTC)
    subject = x509.Name([*prefix, x509.NameAttribute(x509.NameOID.COMMON_NAME, name)])
    issuer, signer = (by[0].subject, by[1]) if by else (subject, key)
    draft = x509.CertificateBuilder(issuer, subject, key.public_key(), x509.random_serial_number())
    draft = draft.not_valid_before(now - dt.timedelta(hours=1))
    draft = draft.not_valid_after(now + dt.timedelta(seconds=life_s))
    signs = any(isinstance(it, x509.BasicConstraints) for it, _ in extensions)
    usage = x509.KeyUsage(True, False, not signs, False, False, signs, signs, False, False)
    for extension in [
        *extensions,
        (usage, True),
        (x509.SubjectKeyIdentifier.from_public_key(key.public_key()), False),
        (x509.AuthorityKeyIdentifier.from_issuer_public_key(signer.public_key()), False),
    ]:
        draft = draft.add_extension(*extension)
    return draft.sign(signer, hashes.SHA256()), key


def pem_of(certificate, key) -> bytes:
    plain = serialization.PrivateFormat.TraditionalOpenSSL, serialization.NoEncryption()
    return certificate.public_bytes(PEM) + key.private_bytes(PEM, *plain)


def _b64(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


class GridSite(contextlib.ExitStack):
    """Its `folder` needs a short path, since a server makes a socket in it."""

    def __init__(self, folder: Path, scheme: str) -> None:
        super().__init__()
        self.scheme = scheme
        self.folder, self.out = folder, folder / "disk/out"
        self.out.mkdir(parents=True)
        ca = issue("Made-up CA", None, [(x509.BasicConstraints(True, None), True)])
        host = issue(
            "localhost",
            ca,
            [
                (
                    x509.SubjectAlternativeName(
                        [
                            x509.DNSName("localhost"),
                            x509.IPAddress(ipaddress.ip_address("127.0.0.1")),
                        ]
                    ),
                    False,
                )
            ],
        )
        self._user, self._key = issue("helix", ca, []), rsa.generate_private_key(65537, 2048)
        self._ca, self._host = ca, host[0]
        (folder / "ca.pem").write_bytes(ca[0].public_bytes(PEM))
        hashed = subprocess.check_output(
            ["openssl", "x509", "-noout", "-hash", "-in", folder / "ca.pem"], text=True
        )
        (folder / "authorities").mkdir()
        shutil.copy(folder / "ca.pem", folder / f"authorities/{hashed.strip()}.0")
        (folder / "host.pem").write_bytes(pem_of(*host))
        (folder / "host.pem").chmod(0o600)
        modulus = self._key.public_key().public_numbers().n.to_bytes(256, "big")
        keys = [{"kty": "RSA", "alg": "RS256", "kid": "k", "e": "AQAB", "n": _b64(modulus)}]
        self._issuer = self.serve_json(
            lambda _: {"issuer": self._issuer, "jwks_uri": f"{self._issuer}/k", "keys": keys}
        )
        rules = f"[Global]\naudience = helix\n[Issuer i]\nissuer = {self._issuer}\nbase_path = /\n"
        (folder / "issuers").write_text(rules)
        (folder / "rights").write_text("u * /.well-known rl\nu producer /out a\n")
        (folder / "gridmap").write_text('"/CN=helix" producer\n')
        self.renew_token()

    def renew_token(self, life_s: int = 3_600, scope: str = WRITING) -> None:
        now = int(time.time())
        claims = {"iss": self._issuer, "sub": "someone", "aud": "helix", "wlcg.ver": "1.0"}
        claims |= {"jti": secrets.token_hex(8), "scope": scope, "iat": now, "nbf": now}
        parts = [{"alg": "RS256", "kid": "k", "typ": "JWT"}, claims | {"exp": now + life_s}]
        text = ".".join(_b64(json.dumps(part).encode()) for part in parts)
        signature = self._key.sign(text.encode(), padding.PKCS1v15(), hashes.SHA256())
        files.write_atomic(self.folder / "token", f"{text}.{_b64(signature)}\n".encode())

    def renew_proxy(self, life_s: int = 3_600) -> None:
        """Write it as `voms-proxy-init` does: the proxy, its key, and the user's certificate."""
        user = self._user[0]
        made = issue("1", self._user, [(PROXY, True)], life_s, list(user.subject))
        files.write_atomic(self.folder / "proxy", pem_of(*made) + user.public_bytes(PEM))
        (self.folder / "proxy").chmod(0o600)

    def revoke_host(self) -> None:
        """Put the servers' certificate on a revocation list, as `fetch-crl` would."""
        now, day = dt.datetime.now(dt.UTC), dt.timedelta(days=1)
        entry = x509.RevokedCertificateBuilder(self._host.serial_number, now - day).build()
        listed = x509.CertificateRevocationListBuilder(
            self._host.issuer, now - day, now + day, [], [entry]
        )
        (authority,) = self.folder.glob("authorities/*.0")
        signed = listed.sign(self._ca[1], hashes.SHA256())
        files.write_atomic(authority.with_suffix(".r0"), signed.public_bytes(PEM))

    def logins(self, port: int) -> int:
        return (self.folder / f"{port}.log").read_text().count(" login as ")

    def serve_json(self, answer: Callable[[object], object]) -> str:
        """Answer each request's JSON with JSON or a status, over HTTPS. Give the server's URL."""

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                sent = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                said = answer(json.loads(sent or "null"))
                body, status = json.dumps(said).encode(), 404 if said is None else 200
                self.send_response(said if isinstance(said, int) else status)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

            def do_POST(self):
                self.do_GET()

            def log_message(self, *_):
                pass

        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(self.folder / "host.pem")
        server = self.enter_context(http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler))
        server.socket = context.wrap_socket(server.socket, True, do_handshake_on_connect=False)
        threading.Thread(target=server.serve_forever, args=[0.05], daemon=True).start()
        self.callback(server.shutdown)
        return f"https://localhost:{server.server_address[1]}"

    @contextlib.contextmanager
    def server(self, *lines: str, port: int = 0) -> Iterator[int]:
        """Run an XRootD on the site's disk, and give its port."""
        port, folder = port or free_port(), self.folder
        settings, log = folder / f"{port}.cfg", folder / f"{port}.log"
        settings.write_text(SETTINGS.format(port=port, site=folder) + "\n".join([*lines, ""]))
        as_user = ["unshare", "--map-user=1000"] * (os.geteuid() == 0)  # it refuses to run as root
        tethered = [sys.executable, "-I", die_with_parent.__file__, str(os.getpid())]
        command = [*as_user, *tethered, shutil.which("xrootd"), "-c", settings]
        env = os.environ | {"XDG_CACHE_HOME": str(folder / str(port))}
        with (
            log.open("w") as out,
            subprocess.Popen(command, cwd=folder, env=env, stdout=out, stderr=out) as server,
        ):
            try:
                eventually(lambda: f":{port} initialization completed" in log.read_text())
                yield port
            finally:
                server.kill()

    def with_tape(
        self,
        recalls: list[str] | None = None,
        refusal: int = 404,
        progress: dict | int | None = None,
    ) -> dict[str, dict]:
        """Offer `archiveinfo`. It says DISK, unless the result answers for that name or path.
        With `recalls`, offer `stage` too, and note its paths there. A poll gets `progress`.
        """

        def describe(path: str) -> dict:
            there = (self.folder / f"disk{path}").is_file()
            usual = {"locality": "DISK"} if there else {"error": "no such file"}
            return {"path": path} | said.get(path.rpartition("/")[2], said.get(path, usual))

        def answer(sent: dict | None) -> object:
            if sent is None and recalls is None:
                return progress
            if sent is None:
                return {"files": [{"path": path} | (progress or {}) for path in recalls]}
            if "paths" in sent:
                return list(map(describe, sent["paths"]))
            if recalls is None:
                return refusal
            recalls.extend(file["path"] for file in sent["files"])
            return {"requestId": "1"}

        said: dict[str, dict] = {}
        api = {"uri": self.serve_json(answer)}
        found = {"sitename": "helix", "endpoints": [api | {"version": "v1"}]}
        (self.folder / "disk/.well-known").mkdir()
        (self.folder / "disk/.well-known/wlcg-tape-rest-api").write_text(json.dumps(found))
        return said

    def url(self, port: int) -> str:
        return f"{self.scheme}://localhost:{port}{'/' * (self.scheme != 'davs')}/out"

    def add_endpoint(self, cluster: Path, port: int, credential: str = "token", *more: str) -> str:
        """Put it in the cluster's file as an operator would, and give its URL."""
        key, url = {"token": "token_file", "proxy": "certificate_file"}, self.url(port)
        with (cluster / "cluster.toml").open("a") as file:
            file.write(
                f'\n[[endpoint]]\nurl = "{url}"\nauthorities = "{self.folder}/authorities"\n'
            )
            file.write(f'{key[credential]} = "{self.folder / credential}"\n')
            file.writelines(f"{line}\n" for line in more)
        return url


@pytest.fixture
def grid(request, tmp_path_factory):
    with GridSite(tmp_path_factory.mktemp("x"), getattr(request, "param", "davs")) as site:
        yield site
