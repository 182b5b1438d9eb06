def lend(addresses: bytes, /) -> None: ...
def start(
    errand: int,
    report_to: int,
    line: tuple[int, int, int],
    steps: tuple[tuple[int, bytes | memoryview, int, int], ...],
    /,
) -> None: ...
