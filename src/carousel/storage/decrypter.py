"""A process that ends the TLS of one very large upload, and passes its plain bytes to the node.

`ssl` decrypts one record of 16 KB a call, and hands over the interpreter lock in each. Threads that
do so side by side keep putting each other to sleep, and four are no faster than one.

It imports only the standard library, so as to start quickly and stay small. It touches no file of
the node's, and ends when the node closes its end or dies.
"""

import contextlib
import select
import signal
import socket
import ssl
import sys

PIECE_BYTES = 256 * 1024


def relay(client: ssl.SSLSocket, node: socket.socket) -> None:
    """One thread serves both directions, since a TLS socket must not be used by two."""
    space = memoryview(bytearray(PIECE_BYTES))
    either = select.poll()
    either.register(client, select.POLLIN)
    either.register(node, select.POLLIN)
    client.setblocking(False)
    flowing = True
    while True:
        ready = dict(either.poll(0 if flowing and client.pending() else None))
        if node.fileno() in ready:
            if not (reply := node.recv(PIECE_BYTES)):
                return
            client.sendall(reply)  # replies are tiny, so this fails only if the client reads none
        elif not (flowing := _pass_on(client, node, space)):
            # The node may yet have to say why it stopped listening.
            either.unregister(client)
            node.shutdown(socket.SHUT_WR)


def _pass_on(client: ssl.SSLSocket, node: socket.socket, space: memoryview) -> bool:
    """What has arrived. False if no more will, or the node wants no more."""
    rest, flowing = space, True
    try:
        while rest and (flowing := bool(count := client.recv_into(rest))):
            rest = rest[count:]
    except ssl.SSLWantReadError:
        pass
    except OSError:
        flowing = False
    try:
        node.sendall(space[: len(space) - len(rest)])
    except ConnectionError:
        return False
    return flowing


def _main(client: str, node: str, certificate: str, key: str) -> None:
    signal.signal(signal.SIGTERM, signal.SIG_IGN)  # a node that is stopping lets uploads finish
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, key)
    secured = context.wrap_socket(
        socket.socket(fileno=int(client)), server_side=True, do_handshake_on_connect=False
    )
    with contextlib.suppress(OSError):  # to the node, the stream has broken
        relay(secured, socket.socket(fileno=int(node)))


if __name__ == "__main__":
    _main(*sys.argv[1:])
