def read_all(function: int, connection: int, space: memoryview, /) -> int: ...
def read_frame(function: int, connection: int, space: memoryview, /) -> int: ...
def receive_file(
    function: int,
    connection: int,
    space: memoryview,
    file: int,
    size: int,
    adler32: int,
    sum: int,
    /,
) -> tuple[int, int]: ...
def send_file(
    function: int, connection: int, space: memoryview, file: int, offset: int, size: int, /
) -> int: ...
