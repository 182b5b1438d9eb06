"""TLS engines for moving a file between two Python processes, and what a gigabyte costs in each.

    python bench/alternatives/tls_engines.py STREAMS PIECE_KB [WAY...]

One process reads a cached file and sends it, with a thread for each stream. Another receives it
over loopback and checks its adler32. It runs at f013c15, whose native loop it uses.

    stdlib    `ssl.SSLSocket`, on the system's OpenSSL
    python    pyOpenSSL, on the OpenSSL inside `cryptography`: a call for each record
    loop      the same, with the native loop over records
    memory    the same, through memory BIOs, so that the socket moves a piece a call
    rust      plain HTTPS from granian to pyreqwest, both on rustls: `pip install granian pyreqwest`
    plain     no TLS, with `sendfile`
"""

import multiprocessing
import os
import socket
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from carousel.net._bulk import read_all
from cryptography.hazmat.bindings._rust import _openssl
from OpenSSL import SSL
from zlib_ng.zlib_ng import adler32

from carousel.net import ports, security
from carousel.site import init

ffi, lib = _openssl.ffi, _openssl.lib
FILE_BYTES, ROUNDS = 256 << 20, 6
SSL_READ = int(ffi.cast("uintptr_t", ffi.addressof(lib, "SSL_read")))
APPLICATION = """
async def app(scope, protocol):
    protocol.write_file(200, [], {path!r})
"""


def secured(way, site, line, sending):
    if way == "stdlib":
        context = security.server_ssl(site, "s1") if sending else security.client_ssl(site)
        return context.wrap_socket(line, sending, server_hostname=None if sending else "localhost")
    context, files = SSL.Context(SSL.TLS_METHOD), security.node_files(site, "s1")
    context.use_certificate_chain_file(files.certificate)
    context.use_privatekey_file(files.key)
    context.clear_mode(lib.SSL_MODE_ENABLE_PARTIAL_WRITE)
    tls = SSL.Connection(context, None if way == "memory" else line)
    tls.set_accept_state() if sending else tls.set_connect_state()
    while way == "memory" and not (tls.get_finished() and tls.get_peer_finished()):
        with suppress(SSL.WantReadError):
            tls.do_handshake()
        with suppress(SSL.WantReadError):
            line.sendall(tls.bio_read(1 << 16))
        if not (tls.get_finished() and tls.get_peer_finished()):
            tls.bio_write(line.recv(1 << 16))
    tls.do_handshake()
    return tls


def send(way, site, line, space):
    tls = line if way == "plain" else secured(way, site, line, True)
    line, raw = tls if way == "stdlib" else line, ffi.new("char[]", 2 * len(space))
    line.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, way != "memory")
    for _ in range(ROUNDS):
        with open(site.folder / "file", "rb", 0) as file:
            if way == "plain":
                line.sendfile(file)
            while file.readinto(space):
                tls.sendall(space)
                if way == "memory":
                    line.sendall(ffi.buffer(raw, lib.BIO_read(tls._from_ssl, raw, len(raw))))
    line.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, False)
    socket.socket.recv(line, 1)


def receive(way, site, line, space):
    tls = line if way == "plain" else secured(way, site, line, False)
    handle = int(ffi.cast("uintptr_t", tls._ssl)) if way in ("loop", "memory") else 0
    raw = memoryview(bytearray(len(space)))
    for _ in range(ROUNDS * FILE_BYTES // len(space)):
        rest = space
        while rest := rest[read_all(SSL_READ, handle, rest) if handle else tls.recv_into(rest) :]:
            if way == "memory":
                tls.bio_write(raw[: line.recv_into(raw)])
        adler32(space)
    line.close()


def timed(way, work, each):
    began, spent = time.perf_counter(), time.process_time()
    with ThreadPoolExecutor(len(each)) as threads:
        list(threads.map(work, each))
    gb = len(each) * ROUNDS * FILE_BYTES / 1e9
    cost = (time.process_time() - spent) / gb
    print(
        f"{way:16}{cost:.2f} core-s/GB, {gb / (time.perf_counter() - began):.2f} GB/s", flush=True
    )
    return gb


def over_sockets(way, site, streams, piece_bytes):
    def end(move, lines):
        def work(line):
            move(way, site, line, memoryview(bytearray(piece_bytes)))

        timed(f"{way} {move.__name__}", work, lines)

    with socket.create_server(("127.0.0.1", 0)) as door:
        sender = multiprocessing.get_context("fork").Process(
            target=lambda: end(send, [door.accept()[0] for _ in range(streams)])
        )
        sender.start()
        end(receive, [socket.create_connection(door.getsockname()) for _ in range(streams)])
        sender.join()


def over_rust(site, streams, piece_bytes):
    from pyreqwest.client import SyncClientBuilder

    def get(_):
        builder = SyncClientBuilder().add_root_certificate_pem(files.authority.read_bytes())
        with builder.runtime_multithreaded(True).build() as client:
            for _ in range(ROUNDS):
                request = client.get(f"https://localhost:{port}/")
                with request.streamed_read_buffer_limit(piece_bytes).build_streamed() as response:
                    left_bytes = FILE_BYTES
                    while piece := response.body_reader.read(piece_bytes):
                        adler32(piece)
                        left_bytes -= len(piece)
                if left_bytes:
                    raise RuntimeError(f"the answer {response.status} was short")

    files, port = security.node_files(site, "s1"), ports.free_port()
    (site.folder / "serving.py").write_text(APPLICATION.format(path=str(site.folder / "file")))
    command = [
        sys.executable,
        "-m",
        "granian",
        "--log-level",
        "error",
        "--port",
        str(port),
        "--http",
        "1",
    ]
    command += [
        "--runtime-threads",
        str(streams),
        "--runtime-mode",
        "mt",
        "--interface",
        "rsgi",
        "serving:app",
    ]
    command += ["--ssl-certificate", files.certificate, "--ssl-keyfile", files.key]
    before_s = sum(os.times()[2:4])
    with subprocess.Popen(command, cwd=site.folder) as server:
        try:
            time.sleep(3)
            gb = timed("rust receive", get, range(streams))
        finally:
            server.terminate()
    print(f"{'rust send':16}{(sum(os.times()[2:4]) - before_s) / gb:.2f} core-s/GB")


def main(streams, piece_kb, *ways):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as scratch:
        site = init.create(Path(scratch) / "c", cap_bytes=10**9, coordinators=1, tls=True)
        (site.folder / "file").write_bytes(os.urandom(FILE_BYTES))
        for way in ways or ("stdlib", "python", "loop", "memory", "plain"):
            if way == "rust":
                over_rust(site, int(streams), int(piece_kb) << 10)
            else:
                over_sockets(way, site, int(streams), int(piece_kb) << 10)


if __name__ == "__main__":
    main(*sys.argv[1:])
