"""What the processes say to each other. Plain data: nothing here does I/O."""

VERSION = 6
