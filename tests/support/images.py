"""Small Apptainer images, made of this machine's own programs."""

import re
import shutil
from pathlib import Path

from tests.support.batch_systems import output_of

PROGRAMS = "/bin/sh", "/bin/bash", "/bin/cat", "/usr/bin/sort"


def make_image(folder: Path, release: str) -> str:
    """Make an image in a folder. Its file /release has this text."""
    libraries = re.findall(r"(/\S+) \(", output_of("ldd", *PROGRAMS))
    for path in {*PROGRAMS, *libraries}:
        (copy := folder / path[1:]).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(path, copy)
    for name in ("dev", "etc", "proc", "sys", "tmp", "var/tmp"):
        (folder / name).mkdir(parents=True)
    for name in ("passwd", "group"):
        (folder / "etc" / name).touch()
    (folder / "release").write_text(release)
    return str(folder)
