"""Measures the network's own limit: bare TCP from tape servers to storage nodes to workers."""

import contextlib
import socket
import threading
import time

from bench.fleet.folder import note
from bench.timing.site import plan, role_of

PORT, STREAMS, PIECE_BYTES = 7_398, 4, 1 << 20
NEXT = {"servers": "storage", "storage": "workers"}


def links(host: str, begin: float, seconds: float) -> None:
    role, name = role_of(host)
    hosts, end, received = plan(), begin + seconds, []

    def send(peer: str) -> None:
        time.sleep(max(begin - time.time(), 0))
        with contextlib.suppress(OSError), socket.create_connection((peer, PORT)) as link:
            piece = bytes(PIECE_BYTES)
            while time.time() < end:
                link.sendall(piece)

    def receive(link: socket.socket) -> None:
        piece = bytearray(PIECE_BYTES)
        with link:
            while (count := link.recv_into(piece)) and time.time() < end:
                received.append(count)

    def accept(listener: socket.socket) -> None:
        while True:
            threading.Thread(target=receive, args=(listener.accept()[0],), daemon=True).start()

    if role in NEXT.values():
        listener = socket.create_server(("", PORT))
        threading.Thread(target=accept, args=(listener,), daemon=True).start()
    if role in NEXT:
        peers, first = hosts[NEXT[role]], hosts[role].index(host) * STREAMS
        for number in range(first, first + STREAMS):
            threading.Thread(target=send, args=(peers[number % len(peers)],), daemon=True).start()
    time.sleep(end + 0.5 - time.time())
    note("links", role=role, name=name, received_per_s=sum(received) / seconds)
    print(f"{name} received {sum(received) / seconds / 1e9:.2f} GB/s")
