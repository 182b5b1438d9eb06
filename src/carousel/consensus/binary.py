"""Finding etcd."""

import os
import shutil
import sys
from pathlib import Path


def find_etcd() -> Path | None:
    """Beside this Python, where `make` puts it, and then on PATH."""
    folders = (str(Path(sys.executable).parent), os.environ.get("PATH", os.defpath))
    found = shutil.which("etcd", path=os.pathsep.join(folders))
    return Path(found) if found else None
