"""Plays the tape behind an XRootD server, as the program of its `prepare` plug-in.

    xrootd_tape.py SITE [OPTIONS] -- ID stage|query|cancel|evict PATH...

The folder SITE holds `tape` and `disk`. No recall ends while it has a file `stalled`.
"""

import json
import os
import shutil
import sys
import time
from pathlib import Path


def main(site: Path, request: str, verb: str, names: list[str]) -> None:
    def mark(name: str) -> Path:
        return site / "requests" / f"{request}{name.replace('/', '_')}"

    def describe(name: str) -> dict:
        ours, exists = mark(name).exists(), Path(f"{site}/tape{name}").exists()
        flags = {"path_exists": exists, "online": Path(f"{site}/disk{name}").exists()}
        return {"path": name, "requested": ours, "has_reqid": ours, "error_text": "", **flags}

    if verb == "query":
        print(json.dumps({"request_id": request, "responses": list(map(describe, names))}))
    for name in names if verb == "stage" else ():
        mark(name).touch()
    for name in names:
        if verb == "stage":
            while (site / "stalled").exists() and mark(name).exists():
                time.sleep(0.02)
            if mark(name).exists() and Path(f"{site}/tape{name}").exists():
                draft = shutil.copy(f"{site}/tape{name}", site / f"draft{os.getpid()}")
                os.replace(draft, f"{site}/disk{name}")
        if verb in ("stage", "cancel"):
            mark(name).unlink(missing_ok=True)
        elif verb == "evict":
            Path(f"{site}/disk{name}").unlink(missing_ok=True)


if __name__ == "__main__":
    request, verb, *names = sys.argv[sys.argv.index("--") + 1 :]
    main(Path(sys.argv[1]), request, verb, names)
