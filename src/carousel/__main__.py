"""Where the `carousel` command starts, and `python -m carousel`."""

import atexit
import gc
import os
import signal
import sys

ALLOCATIONS_PER_COLLECTION = 20_000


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
    from carousel.cli import main as cli

    cli.main()


if __name__ == "__main__":
    main()
