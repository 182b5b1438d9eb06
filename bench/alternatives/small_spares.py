"""What a batch would gain by writing its inputs over those of the last batch.

small_spares.py FOLDER

Prints the CPU time of an input's life in scratch, both ways. See journal/short-tasks.md.
"""

import os
import random
import sys
import time

BATCH, ROUNDS, PIECE_BYTES = 16, 150, 1 << 18


def cost_us(folder: str, reuses: bool) -> float:
    draw, piece, began_s = random.Random(1), memoryview(bytes(PIECE_BYTES)), time.thread_time()
    for turn in range(ROUNDS):
        sizes = sorted(int(min(2e6, draw.lognormvariate(-0.32, 0.8) * 5e5)) for _ in range(BATCH))
        for n, size in enumerate(sizes):
            if reuses and turn:
                os.rename(f"{folder}/spare-{n}", f"{folder}/{n}")
            file = os.open(f"{folder}/{n}", os.O_WRONLY | os.O_CREAT)
            if reuses:
                os.ftruncate(file, size)
            for at in range(0, size, PIECE_BYTES):
                os.write(file, piece[: size - at])
            os.close(file)
        for n in range(BATCH):
            if reuses and turn < ROUNDS - 1:
                os.rename(f"{folder}/{n}", f"{folder}/spare-{n}")
            else:
                os.unlink(f"{folder}/{n}")
    return 1e6 * (time.thread_time() - began_s) / ROUNDS / BATCH


if __name__ == "__main__":
    for _ in range(3):
        print(f"new {cost_us(sys.argv[1], False):.0f} us, reused {cost_us(sys.argv[1], True):.0f}")
