"""W1, docs/workers.md: a cut-off .gz commits.
tee:     an unwaited helper writes a FILE and fails, but the payload's log goes through `| tee`.
heredoc: the pipeline is in a here-document that a shell runs.
Control: no `| tee`, and the pipeline is not in a here-document.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))
import rig

JOB = """import os, subprocess, sys, time
os.chdir(os.environ["CAROUSEL_OUTPUT"])
helper = subprocess.Popen(["tar", "xzf", os.environ["CAROUSEL_INPUT"]])
time.sleep(1)
print("done", flush=True)
os._exit(0) if "-x" in sys.argv else None
"""


def scene(cluster, trigger):
    import io
    import random
    import tarfile

    whole, body = io.BytesIO(), random.Random(1).randbytes(200_000).hex("\n", 20).encode()
    with tarfile.open(fileobj=whole, mode="w:gz") as tar:
        info = tarfile.TarInfo("events")
        info.size = len(body)
        tar.addfile(info, io.BytesIO(body))
    cluster.write("raw/cut.tgz", whole.getvalue()[:100_000])
    cluster.start(0, init=("--coordinators", 1))
    job = cluster.write(
        "job.py", JOB.replace('os._exit(0) if "-x" in sys.argv else None', "os._exit(0)")
    )
    pipeline = 'zcat "$CAROUSEL_INPUT" | sort > "$CAROUSEL_OUTPUT/sorted"'
    commands = {
        "tee": [
            "bash",
            "-eo",
            "pipefail",
            "-c",
            f"{sys.executable} {job}" + ' | tee "$CAROUSEL_OUTPUT/log"' * trigger,
        ],
        "heredoc": [
            "bash",
            "-ec",
            f"env LC_ALL=C bash -e <<'EOF'\n{pipeline}\nEOF\n" if trigger else pipeline,
        ],
    }
    wrong = []
    for name, command in commands.items():
        if cluster.submit(
            name, command, 'retries = 0\ninputs.datasets = ["raw"]', must=False
        ).returncode:
            print(name, "is refused")
        elif not cluster.run("wait", name, "--timeout", "30s", must=False).returncode:
            wrong.append(name)
        else:
            print(name, "fails:", cluster.books(name)["why"]["message"])
    return wrong and f"a cut-off output committed: {wrong}"


rig.main(scene)
