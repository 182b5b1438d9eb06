"""Runs a program that is killed by its first write to a file in a folder: FOLDER PROGRAM WORD...

The kernel sends the signal within that write, so the line is kept and nothing follows it.
The program may be a script that starts the real one. So the signal goes to our process group, and
to the one that the program may found. This process keeps the watch, where no script can close it.
"""

import fcntl
import os
import signal
import sys

_NOT_STARTED = 126  # as a shell gives it


def _run(folder: str, words: list[str]) -> int:
    ours, its = watches = [os.open(folder, os.O_RDONLY) for _ in range(2)]
    for watch in watches:
        fcntl.fcntl(watch, fcntl.F_SETSIG, signal.SIGKILL)
        fcntl.fcntl(watch, fcntl.F_NOTIFY, fcntl.DN_MODIFY)
    fcntl.fcntl(ours, fcntl.F_SETOWN, -os.getpgrp())
    if not (child := os.fork()):
        fcntl.fcntl(its, fcntl.F_SETOWN, -os.getpid())
        os.execvp(words[0], words)
    return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])


if __name__ == "__main__":
    try:
        sys.exit(_run(sys.argv[1], sys.argv[2:]))
    except OSError as error:
        sys.stderr.write(f"{error}; it needs {sys.argv[2]}, and a kernel with dnotify\n")
        sys.exit(_NOT_STARTED)
