"""The client against a scripted server, for answers that a real XRootD does not give on demand."""

import contextlib
import socketserver
import ssl
import struct
import threading

import pytest

from carousel.storage.xrootd import calls, client, connection
from carousel.storage.xrootd.calls import Abort, Address, AnswerLost, ErrorAnswer, Login, NotSent
from carousel.storage.xrootd.connection import (
    ATTENTION,
    ERROR,
    OK,
    OK_SO_FAR,
    REDIRECT,
    WAIT,
    WAIT_RESPONSE,
)

PROTOCOL, LOGIN, WRITE = 3006, 3007, 3019
CONTEXT = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
NOBODY = Login("", CONTEXT, False, {})
HANG_UP = "hang up"


class Scripted(socketserver.ThreadingTCPServer):
    """It has no TLS. Each request after a login gets the next list of responses in `script`."""

    daemon_threads = True

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Session)
        self.port, self.script, self.requests, self.logins = self.server_address[1], [], [], b""
        self.client = client.Client(Address("127.0.0.1", self.port, False), [])

    def call(self, *words, login=NOBODY, **more):
        return self.client.call(login, *words, **more)

    @property
    def bodies(self) -> list[str]:
        return [body.decode() for _, _, body in self.requests]


class Session(socketserver.StreamRequestHandler):
    def handle(self) -> None:
        self.rfile.read(20)
        self.wfile.write(struct.pack("!HHI8x", 0, OK, 8))
        while header := self.rfile.read(24):
            stream, code, parameters, size = struct.unpack("!HH16si", header)
            body = self.rfile.read(size)
            if code in (PROTOCOL, LOGIN):
                responses = [(OK, bytes(16) + self.server.logins)]
            else:
                self.server.requests.append((code, parameters, body))
                responses = self.server.script.pop(0)
            if responses == HANG_UP:
                return
            for status, said in responses:
                if status == ATTENTION:
                    said = struct.pack("!I4xHHI", 5008, stream, OK, len(said)) + said
                self.wfile.write(struct.pack("!HHI", stream, status, len(said)) + said)


def numbered(status: int, number: int, words: str = "") -> list[tuple[int, bytes]]:
    return [(status, number.to_bytes(4, signed=True) + words.encode())]


@pytest.fixture
def server():
    with Scripted() as server, contextlib.closing(server.client):
        threading.Thread(target=server.serve_forever, args=[0.01], daemon=True).start()
        yield server
        server.shutdown()


@pytest.fixture
def pauses(monkeypatch):
    taken = []
    monkeypatch.setattr(Abort, "sleep", lambda _, seconds: seconds and taken.append(seconds))
    return taken


def test_an_answer_may_come_in_parts_or_later(server):
    server.script = [
        [(OK_SO_FAR, b"a\nb"), (OK_SO_FAR, b"c\n"), (OK, b"d\0")],
        [*numbered(WAIT_RESPONSE, 60), (ATTENTION, b"adler32 1")],
    ]
    assert server.call("ls", "/") == ["a", "bc", "d"]
    assert server.call("checksum", "/a") == b"adler32 1"


def test_a_request_is_sent_again_after_the_pause_that_the_server_asks_for(server, pauses):
    server.script = [numbered(WAIT, 7), numbered(WAIT, 0), [(OK, b"id")]]
    assert server.call("prepare", "STAGE", "/a", "/b") == b"id"
    assert (pauses, server.bodies) == ([7, 1], ["/a\n/b"] * 3)


def test_a_request_that_is_put_off_past_the_limit_is_not_in_doubt(server, pauses):
    server.script = [numbered(WAIT, calls.ANSWER_S)]
    with pytest.raises(NotSent, match="puts the request off"):
        server.call("prepare", "EVICT", "/a")
    assert not pauses


def test_a_refresh_that_is_put_off_does_not_begin_anew(server, pauses):
    """A real manager would put each one off, without end."""
    server.script = [numbered(WAIT, 1), [(OK, b"")]]
    server.call("refresh", "/a b")
    assert [parameters[:2] for _, parameters, _ in server.requests] == [b"\0\x80", b"\0\0"]


def test_a_write_that_is_put_off_keeps_its_offset(server, pauses):
    server.script = [[(OK, b"file")], numbered(WAIT, 1), *[[(OK, b"")]] * 4]
    server.call("put", "/a", pieces=lambda: [b"one", b"", b"two"])
    writes = [
        (int.from_bytes(it[4:12]), body) for code, it, body in server.requests if code == WRITE
    ]
    assert (writes, server.script) == ([(0, b"one"), (3, b"two"), (0, b"one")], [])


def test_a_write_that_fails_fails_its_file(server):
    server.script = [[(OK, b"file")], [(OK, b"")], numbered(ERROR, 3009, "no space")]
    with pytest.raises(ErrorAnswer, match="no space"):
        server.call("put", "/a", pieces=lambda: [b"one", b"two"])


def test_a_redirect_in_the_middle_of_a_file_repeats_no_byte(server):
    server.script = [[(OK, b"file")], [(OK, b"one")], numbered(REDIRECT, server.port, "127.0.0.1")]
    with pytest.raises(ErrorAnswer, match="redirected an open file"):
        server.call("get", "/a", sink=(got := bytearray()).extend)
    assert got == b"one"


@pytest.mark.parametrize(
    ("responses", "cause"),
    [
        ([], "has not answered"),
        (numbered(WAIT_RESPONSE, 1_000), "has not answered"),
        (HANG_UP, "broke before its answer"),
        ([(OK, bytes(101))], "too long"),
        ([(OK_SO_FAR, bytes(60))] * 2, "too long"),
        ([(1234, b"")], "not XRootD's"),
    ],
)
def test_a_request_with_no_sound_answer_is_in_doubt(server, monkeypatch, responses, cause):
    monkeypatch.setattr(connection, "MAX_ANSWER_BYTES", 100)
    if cause == "has not answered":
        monkeypatch.setattr(calls, "ANSWER_S", 0.05)
    server.script = [responses]
    with pytest.raises(AnswerLost, match=cause):
        server.call("prepare", "EVICT", "/a")
    assert server.bodies == ["/a"]


@pytest.mark.parametrize(
    ("words", "target", "body"),
    [
        (["rm", "/a"], "127.0.0.1?&cap=x%20#y&xrd.wantprot=ztn?login", "/a?cap=x%20#y"),
        (["rm", "/a?cap=old&kept"], "127.0.0.1?cap=new", "/a?cap=new&kept"),
        (["rm", "/a"], "[::127.0.0.1]", "/a"),
        (["rm", "/a"], "root://127.0.0.1:{port}//other/b c?cap=x", "/other/b c?cap=x"),
        (["rm", "/a"], "xroot://someone@127.0.0.1:{port}/", "/a"),
        (["mv", "/a", "/b"], "root://127.0.0.1:{port}//a?cap=x", "/a /b?cap=x"),
        (["prepare", "STAGE", "/a", "/b"], "root://127.0.0.1:{port}//a?cap=x", "/a\n/b"),
    ],
)
def test_a_redirect_may_give_a_query_or_a_whole_url(server, words, target, body):
    port = -1 if "://" in target else server.port
    server.script = [numbered(REDIRECT, port, target.format(port=server.port)), [(OK, b"")]]
    server.call(*words)
    assert server.bodies[1] == body


@pytest.mark.parametrize(
    ("target", "cause"),
    [
        ("https://127.0.0.1:{port}/a?secret", "not an XRootD server"),
        ("root://127.0.0.1:99999//a?secret", "not an XRootD server"),
        ("roots://127.0.0.1:{port}//a?secret", "does not offer TLS"),
        ("root://127.0.0.1:{port}//c?secret", "two paths of a move"),
        ("root://127.0.0.1:{port}/?secret", "redirected 16 times"),
    ],
)
def test_a_redirect_that_leads_nowhere_is_not_in_doubt(server, target, cause):
    server.script = [numbered(REDIRECT, -1, target.format(port=server.port))] * client.MAX_REDIRECTS
    with pytest.raises(NotSent, match=cause) as failure:
        server.call("mv", "/a", "/b")
    assert "secret" not in str(failure.value)


def test_a_server_without_tls_gets_no_token(server):
    server.logins = b"&P=ztn,0:4096:"
    with pytest.raises(calls.NotLoggedIn, match="no TLS for a token"):
        server.call("rm", "/a", login=Login("secret", CONTEXT, False, {}))
    assert not server.requests


def test_a_closed_client_sends_nothing(server):
    server.client.close()
    with pytest.raises(NotSent):
        server.call("prepare", "EVICT", "/a")
    assert not server.requests
