#!/usr/bin/env python3
"""What each pass over a byte costs in memory, with all cores making the same pass.

    byte_costs.py [--processes 32]

Prints CPU-seconds a GB. With hop.py, these account for what realjob.py spends on large files.
"""

import argparse
import hashlib
import json
import multiprocessing
import os
import socket
import time
from io import FileIO

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from zlib_ng import zlib_ng

from carousel.common import files, streams

FILE_BYTES, PIECE_BYTES = 512 << 20, 128 << 10


def one_process(_: int) -> dict[str, float]:
    piece, sealed = bytearray(os.urandom(PIECE_BYTES)), bytearray(PIECE_BYTES + 16)
    cipher = Cipher(algorithms.AES128(os.urandom(16)), modes.GCM(os.urandom(12))).encryptor()
    large, small = (FileIO(files.in_memory("costs"), "r+") for _ in range(2))
    sink = streams.FileSink(large, None, FILE_BYTES)
    door = socket.create_server(("127.0.0.1", 0))
    sender, receiver = socket.create_connection(door.getsockname()), door.accept()[0]

    def over_tcp(_: int) -> None:
        sender.sendall(piece)
        receiver.recv_into(sealed, PIECE_BYTES, socket.MSG_WAITALL)

    passes = {
        "aes_128_gcm": lambda _: cipher.update_into(piece, sealed),
        "adler32": lambda _: zlib_ng.adler32(piece),
        "sha256": lambda _: hashlib.sha256(piece),
        "tcp_both_ends": over_tcp,
        "write_new_small_pages": lambda _: small.write(piece),
        "write_new_large_pages": lambda _: sink(piece),
        "write_over": lambda at: os.pwrite(large.fileno(), piece, at),
        "read": lambda at: os.preadv(large.fileno(), [piece], at),
        "free_small_pages": lambda at: at or small.truncate(0),
        "free_large_pages": lambda at: at or large.truncate(0),
    }
    costs = {}
    for name, work in passes.items():
        everyone.wait()
        began_s = time.process_time()
        for at in range(0, FILE_BYTES, PIECE_BYTES):
            work(at)
        costs[name] = (time.process_time() - began_s) / FILE_BYTES * 1e9
    return costs


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--processes", type=int, default=32)
    count, forks = parser.parse_args().processes, multiprocessing.get_context("fork")
    everyone = forks.Barrier(count)
    with forks.Pool(count) as pool:
        for _ in range(2):  # the first round touches the memory
            each = pool.map(one_process, range(count), chunksize=1)
    print(json.dumps({name: round(sum(x[name] for x in each) / count, 3) for name in each[0]}))
