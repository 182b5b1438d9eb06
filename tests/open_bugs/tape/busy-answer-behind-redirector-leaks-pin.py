"""Behind one real XRootD manager, the tape's server answers the first release with "overloaded" (`--error`: a server error). The client
goes back to the manager and has no redirect left. That passes for a lost reply, so the release is never sent again and the file stays
pinned. Control: the same answer with no manager.
"""

import contextlib
import os
import re
import socket
import sys
import threading
import zlib

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.realpath(__file__))))
import rig


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return probe.getsockname()[1]


def xrootd(c, text):
    site, port = c.folder / "x", free_port()
    text = f"xrd.port {port}\nall.adminpath {site}/{port}\nall.pidpath {site}/{port}\nall.export /raw r/o\noss.localroot {site}/disk\n{text}\n"
    c.spawn(
        "unshare",
        "--map-user=1000",
        "xrootd",
        "-c",
        c.write(f"x/{port}.cfg", text.replace("PORT", str(port))),
    )
    rig.need(
        rig.until(lambda: not socket.socket().connect_ex(("127.0.0.1", port)), 30), "XRootD listens"
    )
    return port


def up(c, door, server):
    c.run("init", "--cap", "10MB", "--port", 0, "--coordinators", 1, "--storage", 2, "--slots", 2)
    keys = f'[tape]\nkind = "xrootd"\nurl = "http://127.0.0.1:{door}"\nserver = "root://127.0.0.1:{server}"\nstaged_bytes = 1000000\n'
    keys += "poll_s = 0.5\nmount_s = 0.4\nunmount_s = 0.1\nmount_age_s = 0\nlocate_s = 0\n"
    settings = c.folder / "cluster/cluster.toml"
    settings.write_text(re.sub(r"(?ms)^\[tape\]\n.*?(?=^\[|\Z)", keys, settings.read_text()))
    c.run("up")


def tape_server(c):
    site = c.write("x/tape/raw/a", b"12345").parents[2]
    for name in ("disk/raw", "requests"):
        (site / name).mkdir(parents=True)
    tape = f"{sys.executable} -IS {os.path.dirname(os.path.realpath(rig.__file__))}/../support/xrootd_tape.py {site}"
    c.write("x/prepare", f'#!/bin/sh\necho "$@" >>{site}/calls\nexec {tape} "$@"\n').chmod(0o755)
    c.write(
        "l.csv",
        f"file,cartridge,order,size,dataset,adler32\n/raw/a,T0,1,5,raw,0x{zlib.adler32(b'12345'):08x}\n",
    )
    return xrootd(
        c,
        f"xrd.protocol XrdHttp:PORT libXrdHttp.so\nofs.preplib libXrdOfsPrepGPI.so -admit all -maxresp 1m -run {site}/prepare",
    )


def manager(c, to):
    return xrootd(
        c,
        f"all.role manager\nall.manager localhost:{free_port()}\nxrootd.redirect 127.0.0.1:{to} prepare",
    )


def scene(c, trigger):
    port, door, refused = tape_server(c), socket.create_server(("127.0.0.1", 0)), []
    error = (3012 if "--error" in sys.argv else 3024).to_bytes(4) + b"try later\0"

    def pump(source, target, is_up):
        with contextlib.suppress(OSError):
            while data := source.recv(2**16):
                if is_up and data[2:4] == (3021).to_bytes(2) and data[9] & 1 and not refused:
                    refused.append(
                        source.sendall(
                            data[:2] + (4003).to_bytes(2) + len(error).to_bytes(4) + error
                        )
                    )
                else:
                    target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)

    def serve():
        while ends := (door.accept()[0], socket.create_connection(("127.0.0.1", port))):
            threading.Thread(target=pump, args=(*ends, True), daemon=True).start()
            threading.Thread(target=pump, args=(*ends[::-1], False), daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    server = door.getsockname()[1]
    up(c, port, manager(c, server) if trigger else server)
    c.run("inventory", "add", "l.csv")
    c.submit("reco")
    c.run("wait", "reco", "--timeout", "90s")
    rig.need(rig.until(lambda: refused, 20), "no release")
    is_gone = rig.until(lambda: not (c.folder / "x/disk/raw/a").exists(), 25)
    return not is_gone and f"the file stays pinned after 50 polls: {c.json('library', 'pins')}"


rig.main(scene)
