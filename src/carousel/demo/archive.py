"""The demo's files and campaigns, and what each campaign must make of its inputs."""

import gzip
import random
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import msgspec

from carousel.config import LibraryConfig

DATASET = "sky"
RUNS = 8
LINES = 1_000
LINE_BYTES = 32
FILE_BYTES = LINES * LINE_BYTES
CARTRIDGES = 16
# Each file stands for 2 GB, and two hours of a real library's time pass in 45 seconds.
LIBRARY = LibraryConfig(drives=4, size_scale=2 * 10**9 // FILE_BYTES, time_scale=160)


@dataclass(frozen=True, slots=True)
class Campaign:
    name: str
    command: list[str]
    pattern: str
    files_per_task: int
    is_right: Callable[[bytes, bytes], bool]  # given its inputs, joined, and its output

    def write(self, folder: Path) -> Path:
        keys = {
            "name": self.name,
            "command": self.command,
            "env": {"LC_ALL": "C"},
            "inputs": {"files": [self.pattern], "files_per_task": self.files_per_task},
        }
        path = folder / f"{self.name}.toml"
        path.write_bytes(msgspec.toml.encode(keys))
        return path


CAMPAIGNS = (
    Campaign(
        "compress",
        ["gzip", "-1", "-c", "{inputs}", ">", "{input_stem}.gz"],
        f"/{DATASET}/*",
        2,
        lambda inputs, output: gzip.decompress(output) == inputs,
    ),
    Campaign(
        "merge",
        ["cat", "{inputs}", ">", "merged.txt"],
        f"/{DATASET}/run[3-6]-*",
        2,
        lambda inputs, output: output == inputs,
    ),
    Campaign(
        "rank",
        ["sort", "{input}", ">", "ranked.txt"],
        f"/{DATASET}/run5-*",
        1,
        lambda inputs, output: output.splitlines() == sorted(inputs.splitlines()),
    ),
)


def write(folder: Path, files: int) -> None:
    """Text files, each a thousand lines of made-up readings."""
    draw = random.Random(1)
    folder.mkdir()
    for number in range(files):
        readings = draw.randbytes(FILE_BYTES // 2).hex("\n", LINE_BYTES // 2)
        text = "".join(f"{line[1:]}\n" for line in readings.split())
        (folder / f"run{1 + number * RUNS // files}-{number:06d}.txt").write_text(text)
