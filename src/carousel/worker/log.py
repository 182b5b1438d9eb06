"""What a command has printed, in its runner's memory. It imports only the standard library."""

FIRST_BYTES, LAST_BYTES = 1 << 20, 3 << 20  # of a log that is kept
UNKEPT_BYTES = 1 << 16


class Log:
    def __init__(self, keep: bool) -> None:
        self._most_first, self._most_last = (FIRST_BYTES, LAST_BYTES) if keep else (0, UNKEPT_BYTES)
        self._first, self._last, self._cut_bytes = bytearray(), bytearray(), 0

    def add(self, data: bytes) -> None:
        room = self._most_first - len(self._first)
        self._first += data[:room]
        self._last += data[room:]
        if (excess := len(self._last) - self._most_last) > 0:
            del self._last[:excess]
            self._cut_bytes += excess

    def end(self, most_bytes: int) -> str:
        data = self._first[-most_bytes:] + self._last[-most_bytes:]
        return data[-most_bytes:].decode(errors="replace")

    def save(self, path: str) -> None:
        """Never over anything that the command has left there."""
        gap = f"\n[carousel: {self._cut_bytes:,} bytes are left out here]\n" * bool(self._cut_bytes)
        with open(path, "xb") as file:
            file.writelines((self._first, gap.encode(), self._last))
