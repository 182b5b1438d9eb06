"""Runs the shell commands of a page of the manual."""

import os
import re
import subprocess
import sys
from pathlib import Path

from carousel.net import ports

DOCS = Path(__file__).parents[2] / "docs"


def run_page(page: str, folder: Path) -> str:
    """Run the page's `sh` blocks as one script, which must succeed. Return what it printed."""
    blocks = re.findall(r"```sh\n(.*?)```", (DOCS / page).read_text(), re.DOTALL)
    script = "".join(blocks).replace("--port 0", f"--port {ports.claim_block().start}")
    done = subprocess.run(
        ["bash", "-ec", f"trap 'carousel down' EXIT\n{script}"],
        cwd=folder,
        env=os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"},
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
    )
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout
