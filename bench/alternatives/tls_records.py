"""Ways to move a stream through TLS in one Python process, and what a gigabyte costs in each.

    python bench/alternatives/tls_records.py [STREAMS]

One process sends and another receives, with a thread for each stream, over loopback.

    socket    `ssl.SSLSocket`: each record of 16 KB is a call to the system, or two
    corked    the same, but the kernel gathers records into packets
    memory    `ssl.MemoryBIO`: the socket moves 256 KB at a time
    turns     the same, and one thread at a time decrypts
    frames    no TLS for the bytes: AES-GCM from `cryptography`, in frames of 256 KB
"""

import multiprocessing
import socket
import ssl
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext, suppress
from pathlib import Path

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from carousel.net import security
from carousel.site import init

PIECE_BYTES = 256 * 1024
PIECES = 6_000
TAG_BYTES = 16
TURN = threading.Lock()


def over_socket(way: str, line: socket.socket, context: ssl.SSLContext, sending: bool) -> None:
    name = None if sending else "localhost"
    line = context.wrap_socket(line, server_side=sending, server_hostname=name)
    line.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, way == "corked" and sending)
    space = memoryview(bytearray(PIECE_BYTES))
    with line:
        for _ in range(PIECES):
            rest = space
            while rest:
                rest = rest[line.send(rest) if sending else line.recv_into(rest) :]


def in_memory(way: str, line: socket.socket, context: ssl.SSLContext, sending: bool) -> None:
    inward, outward = ssl.MemoryBIO(), ssl.MemoryBIO()
    tls = context.wrap_bio(inward, outward, sending, None if sending else "localhost")
    while not tls.version():
        with suppress(ssl.SSLWantReadError):
            tls.do_handshake()
        line.sendall(outward.read())
        if not tls.version():
            inward.write(line.recv(PIECE_BYTES))
    space, raw = memoryview(bytearray(PIECE_BYTES)), memoryview(bytearray(PIECE_BYTES))
    for _ in range(PIECES if sending else 0):
        tls.write(space)
        line.sendall(outward.read())
    while not sending and (count := line.recv_into(raw, 0, socket.MSG_WAITALL)):
        inward.write(raw[:count])
        with TURN if way == "turns" else nullcontext(), suppress(ssl.SSLWantReadError):
            while True:
                tls.read(PIECE_BYTES, space)


def in_frames(way: str, line: socket.socket, context: ssl.SSLContext, sending: bool) -> None:
    """Only for its cost: a real one would take a fresh key from the TLS connection."""
    cipher = AESGCM(bytes(32))
    space, raw = bytearray(PIECE_BYTES), bytearray(PIECE_BYTES + TAG_BYTES)
    for number in range(PIECES):
        if sending:
            cipher.encrypt_into(number.to_bytes(12), space, None, raw)
            line.sendall(raw)
        else:
            line.recv_into(raw, 0, socket.MSG_WAITALL)
            cipher.decrypt_into(number.to_bytes(12), raw, None, space)


WAYS = {
    "socket": over_socket,
    "corked": over_socket,
    "memory": in_memory,
    "turns": in_memory,
    "frames": in_frames,
}


def end(way: str, lines: list[socket.socket], context: ssl.SSLContext, sending: bool) -> None:
    def move(line: socket.socket) -> None:
        line.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with line:
            WAYS[way](way, line, context, sending)

    began, spent = time.perf_counter(), time.process_time()
    with ThreadPoolExecutor(len(lines)) as threads:
        list(threads.map(move, lines))
    gb = len(lines) * PIECES * PIECE_BYTES / 1e9
    cost = f"{(time.process_time() - spent) / gb:.2f} core-s/GB"
    rate = f"{gb / (time.perf_counter() - began):.2f} GB/s"
    print(f"{way:8}{'send' if sending else 'receive':8}{cost}, {rate}\n", end="", flush=True)


def main(streams: int) -> None:
    with tempfile.TemporaryDirectory() as scratch:
        site = init.create(Path(scratch) / "c", cap_bytes=10**9, coordinators=1, tls=True)
        serving, calling = security.server_ssl(site, "s1"), security.client_ssl(site)
    for way in WAYS:
        with socket.create_server(("127.0.0.1", 0)) as door:
            sender = multiprocessing.get_context("fork").Process(
                target=lambda w=way, d=door: end(
                    w, [d.accept()[0] for _ in range(streams)], serving, True
                )
            )
            sender.start()
            lines = [socket.create_connection(door.getsockname()) for _ in range(streams)]
            end(way, lines, calling, False)
            sender.join()


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 3)
