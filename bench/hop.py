#!/usr/bin/env python3
"""The roofline of the data path: what one hop over TLS costs, with nothing else going on.

    hop.py [--pairs 16] [--gb 4]

Each pair of processes moves so many GB over loopback, from a file in memory to one that has its
pages already, and sums them. Prints the rate of all pairs, and the CPU that each end spent on a GB.
"""

import argparse
import json
import multiprocessing
import socket
import tempfile
import time
from io import FileIO
from pathlib import Path

from carousel.common import files, streams
from carousel.net import loopback
from carousel.net.line import Line, Tls
from carousel.tape.simulator.server import _new_identity

FILE_BYTES = 256 << 20  # more than the processor's caches hold


def one_end(is_sender: bool) -> tuple[float, float]:
    """Return its CPU seconds and its wall seconds."""
    file = FileIO(files.in_memory("hop"), "r+")
    streams.FileSink(file, None, FILE_BYTES)(bytes(FILE_BYTES))
    if is_sender:
        (line := Line.accept(door.accept()[0], serving)).fill(memoryview(bytearray(1)))
    else:
        (line := Line.dial(*door.getsockname(), calling, 30)).sendall(b"?")
    everyone.wait()
    cpu_s, wall_s = time.process_time(), time.monotonic()
    for _ in range(rounds):
        if is_sender:
            line.send_file(file.fileno(), 0, FILE_BYTES)
        else:
            file.seek(0)
            line.pour(FILE_BYTES, streams.FileSink(file, streams.Adler32()))
    return time.process_time() - cpu_s, time.monotonic() - wall_s


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--pairs", type=int, default=16)
    parser.add_argument("--gb", type=float, default=4)
    options = parser.parse_args()
    rounds, forks = round(options.gb * 1e9 / FILE_BYTES), multiprocessing.get_context("fork")
    serving, certificate = _new_identity("127.0.0.1")
    with tempfile.NamedTemporaryFile(buffering=0) as authority:
        authority.write(certificate)
        calling = Tls.client(Path(authority.name))
    door, everyone = socket.create_server(("127.0.0.1", 0)), forks.Barrier(2 * options.pairs)
    loopback.unpace(door)
    with forks.Pool(2 * options.pairs) as pool:
        ends = pool.map(one_end, [True, False] * options.pairs, chunksize=1)
    gb = options.pairs * rounds * FILE_BYTES / 1e9
    figures = {
        "gb_per_s": gb / max(wall_s for _, wall_s in ends),
        "sender_cpu_s_per_gb": sum(cpu_s for cpu_s, _ in ends[::2]) / gb,
        "receiver_cpu_s_per_gb": sum(cpu_s for cpu_s, _ in ends[1::2]) / gb,
    }
    print(json.dumps({name: round(value, 2) for name, value in figures.items()}))
