"""What `drive = "LTO-9"` stands for. docs/operating/tape.md gives the source of each figure."""

from typing import Literal

DriveKind = Literal["LTO-6", "LTO-7", "LTO-8", "LTO-9", "LTO-10"]
FILE_S = 0.05  # an assumption, for a file's labels and tape marks
KEYS = "drive_bytes_per_s", "cartridge_bytes", "wraps", "unmount_s", "file_s"

_GB = 10**9
_FIGURES: dict[DriveKind, tuple[float, ...]] = {
    "LTO-6": (160e6, 2_500 * _GB, 136, 17, FILE_S),
    "LTO-7": (300e6, 6_000 * _GB, 112, 20, FILE_S),
    "LTO-8": (360e6, 12_000 * _GB, 208, 24, FILE_S),
    # It ejects in 30 s, and before that takes 0, 55 or 110 s longer than a plain rewind.
    "LTO-9": (400e6, 18_000 * _GB, 280, 85, FILE_S),
    "LTO-10": (400e6, 30_000 * _GB, 472, 85, FILE_S),
}
DRIVE_KINDS: dict[str, dict[str, float]] = {
    kind: dict(zip(KEYS, figures, strict=True)) for kind, figures in _FIGURES.items()
}
