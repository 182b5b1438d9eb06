import socket

from carousel.net import security
from carousel.transfer import wire
from tests.support.storage import rig_of


async def test_a_caller_that_gives_up_during_the_handshake_leaves_no_traceback(site, caplog):
    config = site.storage("s1")
    lines = [
        f"GET {wire.BATCH_PATH} HTTP/1.1",
        f"Host: {config.host}",
        f"Authorization: Bearer {security.token(site, 'worker')}",
        "Upgrade: websocket",
        "Connection: Upgrade",
        "Sec-WebSocket-Version: 13",
        f"Sec-WebSocket-Key: {'A' * 22}==",
    ]
    async with rig_of(site) as rig:
        for _ in range(5):
            with socket.create_connection((config.host, config.port)) as caller:
                caller.sendall("\r\n".join([*lines, "", ""]).encode())
            await rig.barrier()
    assert not [record for record in caplog.records if record.exc_info]
