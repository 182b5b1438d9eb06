def start(
    programs: tuple[bytes, ...],
    argv: tuple[bytes, ...],
    env: tuple[bytes, ...],
    stdin: bytes,
    stdout: bytes,
    log: int,
    gate: int,
    opener: int,
    capabilities: int,
    filter: bytes,
    /,
) -> int: ...
def release() -> None: ...
def failure() -> tuple[int, int]: ...
