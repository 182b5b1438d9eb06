"""Which results a worker offers now. After an outage, all could be more than a link takes."""

from carousel.protocol.worker import Result

MAX_OFFERED_BYTES = 4 * 2**20  # of results that await their verdicts; the last may pass it
RESULT_BYTES, FILE_BYTES = 150, 50  # about, in a message, beside the files' names


class Offers:
    """For one connection. Results go in their order, as verdicts make room."""

    def __init__(self) -> None:
        self._waiting: dict[int, Result] = {}  # by attempt
        self._offered: dict[int, int] = {}  # their sizes
        self._offered_bytes = 0

    def add(self, result: Result) -> None:
        self._waiting[result.attempt] = result

    def answered(self, attempt: int) -> None:
        self._offered_bytes -= self._offered.pop(attempt, 0)
        self._waiting.pop(attempt, None)

    def take(self) -> list[Result]:
        taken = []
        while self._waiting and self._offered_bytes < MAX_OFFERED_BYTES:
            taken.append(result := self._waiting.pop(next(iter(self._waiting))))
            size_bytes = RESULT_BYTES + sum(len(f.name.encode()) + FILE_BYTES for f in result.files)
            size_bytes += len(result.tree.encode())
            self._offered[result.attempt] = size_bytes
            self._offered_bytes += size_bytes
        return taken
