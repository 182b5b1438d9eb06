"""Runs a program that is killed by its first write to a file in a folder: FOLDER PROGRAM WORD...

The kernel sends the signal within that write, so the line is kept and nothing follows it.
The program may be a script that starts the real one. So the signal goes to the whole process group,
and this process keeps the watch, where no script can close it.
"""

import fcntl
import os
import signal
import sys

_NOT_STARTED = 126  # as a shell gives it

if __name__ == "__main__":
    try:
        folder = os.open(sys.argv[1], os.O_RDONLY)
        fcntl.fcntl(folder, fcntl.F_SETSIG, signal.SIGKILL)
        fcntl.fcntl(folder, fcntl.F_NOTIFY, fcntl.DN_MODIFY)
        fcntl.fcntl(folder, fcntl.F_SETOWN, -os.getpgrp())
        sys.exit(os.spawnvp(os.P_WAIT, sys.argv[2], sys.argv[2:]))
    except OSError as error:
        sys.stderr.write(f"{error}; it needs a kernel with dnotify\n")
        sys.exit(_NOT_STARTED)
