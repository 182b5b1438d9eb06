"""Where the `carousel` command starts, and `python -m carousel`."""

import atexit
import gc
import os
import resource
import signal
import sys

ALLOCATIONS_PER_COLLECTION = 20_000
M_ARENA_MAX, ARENAS_UNDER_A_LIMIT = -8, 2  # for `mallopt`


def main() -> None:
    # Searching the modules for garbage, as they load and again at the exit, is a fifth of what
    # a short command costs. The garbage of those that move files may hold large buffers.
    if sys.argv[1:2] not in (["storage"], ["worker"]):
        gc.set_threshold(ALLOCATIONS_PER_COLLECTION)
    atexit.register(gc.freeze)
    if sys.argv[1:2] == ["worker"]:
        # A pilot may be drained or stopped during the imports, when it has nothing to hand back.
        for number in (signal.SIGUSR1, signal.SIGTERM):
            signal.signal(number, lambda *_: os._exit(0))
    # Outputs' names are UTF-8, whatever the locale of the node that reads or delivers them.
    if sys.argv[1:2] in (["storage"], ["worker"]) and sys.getfilesystemencoding() != "utf-8":
        os.execv(sys.executable, [sys.executable, "-X", "utf8", *sys.orig_argv[1:]])
    # Polars starts several threads for each core, and glibc reserves 64 MB of addresses for each.
    if resource.getrlimit(resource.RLIMIT_AS)[0] != resource.RLIM_INFINITY:
        import ctypes

        ctypes.CDLL(None).mallopt(M_ARENA_MAX, ARENAS_UNDER_A_LIMIT)
    from carousel.cli import main as cli

    cli.main()


if __name__ == "__main__":
    main()
