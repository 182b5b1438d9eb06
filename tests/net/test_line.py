"""Bulk connections: whole bytes, the right peer, and an end to waiting."""

import http.client
import random
import socket
import struct
import time
import zlib
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from io import FileIO

import pytest

from carousel.common import streams
from carousel.net import line as lines
from carousel.net import security
from carousel.net.line import Broken, Line, Tls
from tests.support.sites import make_site

DATA = random.Random(5).randbytes(3_300_001)


@pytest.fixture
def files(tmp_path):
    return security.node_files(make_site(tmp_path / "cluster", tls=True), "s1")


@pytest.fixture(params=["native", "without the native loop", "plain"])
def ends(files, request, monkeypatch):
    if request.param == "plain":
        return None, None
    if request.param != "native":
        monkeypatch.setattr(lines, "NATIVE", False)
    return Tls.server(files.certificate, files.key), Tls.client(files.authority)


@contextmanager
def talking(ends, answer, host="127.0.0.1"):
    """The server hears one byte, and answers."""

    def serve():
        with closing(Line.accept(door.accept()[0], ends[0])) as line, suppress(Broken):
            line.fill(memoryview(bytearray(1)))
            answer(line)

    with socket.create_server((host, 0)) as door, ThreadPoolExecutor(1) as thread:
        served = thread.submit(serve)
        with closing(Line.dial(host, door.getsockname()[1], ends[1], 30)) as line:
            line.sendall(b"?")
            yield line
        served.result()


def test_part_of_a_file_arrives_whole_and_a_short_one_is_noticed(ends, tmp_path):
    (tmp_path / "file").write_bytes(DATA)

    def answer(line):
        with (tmp_path / "file").open("rb") as file:
            assert line.send_file(file.fileno(), 7, len(DATA)) == len(DATA) - 7

    space = memoryview(bytearray(len(DATA)))
    with talking(ends, answer) as line:
        line.expect(len(DATA))
        line.fill(space[:1_000_000])
        with pytest.raises(Broken, match="hung up"):
            line.fill(space[1_000_000:])
    assert space[:-7] == DATA[7:]


def test_the_standard_http_client_reads_from_it(ends):
    def answer(line):
        line.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n" % len(DATA) + DATA)
        line.recv_into(memoryview(bytearray(1)))

    with talking(ends, answer) as line:
        response = http.client.HTTPResponse(line)
        response.begin()
        assert response.read() == DATA


def test_silence_ends_a_read(ends):
    with talking(ends, lambda line: line.recv_into(memoryview(bytearray(1)))) as line:
        line.settimeout(0.05)
        with pytest.raises(Broken, match="nothing moved"):
            line.fill(memoryview(bytearray(10**6)))


def test_a_certificate_of_another_host_or_authority_is_refused(files, tmp_path):
    serving = Tls.server(files.certificate, files.key)
    other = security.node_files(make_site(tmp_path / "other", tls=True), "s1")
    for host, authority in (("127.0.0.2", files.authority), ("127.0.0.1", other.authority)):
        ends = serving, Tls.client(authority)
        with pytest.raises(Broken, match="verify failed"), talking(ends, print, host):
            pass


def test_a_key_of_another_certificate_is_named(files, tmp_path):
    other = security.node_files(make_site(tmp_path / "other", tls=True), "s1")
    with pytest.raises(OSError, match=r"tls\.pem"):
        Tls.server(files.certificate, other.key)


def test_a_file_is_written_and_summed_though_both_ends_time_out_on_the_way(ends, tmp_path):
    (tmp_path / "sent").write_bytes(DATA * 6)

    def answer(line):
        line._socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDTIMEO, struct.pack("ll", 0, 1))
        line._ticks = 10**6
        with (tmp_path / "sent").open("rb") as file:
            for offset in (0, 3 * len(DATA)):
                line.send_file(file.fileno(), offset, 3 * len(DATA))
                time.sleep(0.1)

    checksum = streams.Adler32()
    with talking(ends, answer) as line, FileIO(tmp_path / "got", "w") as file:
        line._socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("ll", 0, 1))
        line._ticks = 10**6
        time.sleep(0.1)
        line.pour(6 * len(DATA), streams.FileSink(file, checksum))
    assert (tmp_path / "got").read_bytes() == DATA * 6
    assert checksum.value == zlib.adler32(DATA * 6)


def test_a_full_disk_is_not_blamed_on_the_line(ends):
    with talking(ends, lambda line: line.sendall(DATA)) as line, FileIO("/dev/full", "w") as file:
        with pytest.raises(OSError, match="No space") as raised:
            line.pour(len(DATA), streams.FileSink(file, streams.Adler32()))
        assert not isinstance(raised.value, Broken)


@pytest.mark.parametrize("record_bytes", [700, 16_384])
def test_a_long_stream_takes_no_byte_of_what_follows_it(ends, tmp_path, record_bytes):
    sizes = [131_073, 147_457, 150_000, 262_144, 300_001, 1_500_000]

    def answer(line):
        sent = b"".join(DATA[:size] + b"end" for size in sizes * 2)
        for start in range(0, len(sent), record_bytes):
            line.sendall(sent[start : start + record_bytes])

    def filled(size):
        line.fill(space := memoryview(bytearray(size)))
        return space

    def poured(size):
        with FileIO(tmp_path / "got", "w") as file:
            line.pour(size, streams.FileSink(file, streams.Adler32()))
        return (tmp_path / "got").read_bytes()

    with talking(ends, answer) as line:
        for read in (filled, poured):
            for size in sizes:
                assert read(size) == DATA[:size] and filled(3) == b"end"


def test_a_line_within_the_machine_is_not_paced():
    with talking((None, None), lambda _: None) as line:
        control = line.connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 4)
    assert control == b"reno"
