"""Where the `carousel` command starts, and `python -m carousel`."""

import os
import signal
import sys


def main() -> None:
    if sys.argv[1:2] == ["worker"]:
        # A pilot may be drained or stopped during the imports, when it has nothing to hand back.
        for number in (signal.SIGUSR1, signal.SIGTERM):
            signal.signal(number, lambda *_: os._exit(0))
    from carousel.cli import main as cli

    cli.main()


if __name__ == "__main__":
    main()
