"""Keeps the cluster's secrets from commands: under mounts, or else by Landlock's rules.

This file imports only the standard library, as the supervisor does.
"""

import contextlib
import ctypes
import os
import re
import struct
from pathlib import PurePath

from carousel.worker.seccomp import PR_SET_NO_NEW_PRIVS

CLONE_NEWNS, CLONE_NEWUSER = 0x2_0000, 0x1000_0000
MS_RDONLY, MS_BIND, MS_REC, MS_SLAVE = 0x1, 0x1000, 0x4000, 0x8_0000
MS_REMOUNT, MS_PRIVATE, MS_SHARED, MNT_DETACH = 0x20, 0x4_0000, 0x10_0000, 0x2
LOCKED_FLAGS = os.ST_NOSUID | os.ST_NODEV | os.ST_NOEXEC  # a user namespace may not lift these
CREATE_RULESET, ADD_RULE, RESTRICT_SELF, PATH_BENEATH = 444, 445, 446, 1  # on every architecture
READ_FILE, REMOVE_DIR, REFER = 1 << 2, 1 << 4, 1 << 13  # the last two also govern renaming
CAPABILITIES_V3 = 0x2008_0522
# CHOWN, DAC_OVERRIDE, FOWNER, FSETID, NET_BIND_SERVICE, IPC_LOCK, SYS_NICE, SYS_RESOURCE, and
# SETFCAP, without which root cannot enter a user namespace. None leads past a mount or a rule.
KEPT_CAPABILITIES = sum(1 << number for number in (0, 1, 3, 4, 10, 14, 23, 24, 31))

_libc = ctypes.CDLL(None, use_errno=True)


def check(result: int, what: str) -> int:
    if result < 0:
        raise OSError(ctypes.get_errno(), f"cannot {what}: {os.strerror(ctypes.get_errno())}")
    return result


def _mount(source: str, target: str, flags: int, options: bytes | None = None) -> None:
    paths = os.fsencode(source), os.fsencode(target)
    check(_libc.mount(*paths, b"tmpfs", ctypes.c_ulong(flags), options), f"mount on {target}")


def cover(paths: list[str], label: str) -> None:
    """Make these look empty to this process and its descendants.

    Without root that takes a user namespace.
    """
    if user := os.geteuid():
        maps = {"setgroups": "deny", "uid_map": f"{user} {user} 1"}
        maps["gid_map"] = f"{os.getegid()} {os.getegid()} 1"
        check(_libc.unshare(CLONE_NEWUSER), "make a user namespace")
        for name, text in maps.items():
            with open(f"/proc/self/{name}", "w") as file:
                file.write(text)
    check(_libc.unshare(CLONE_NEWNS), "make a mount namespace")
    # The machine's later mounts, such as an automounter's, still come in. Ours do not go out.
    _mount("none", "/", MS_REC | MS_SLAVE)
    for path in paths:
        if os.path.isdir(path):
            _mount(f"{label}{os.getpid()}", path, MS_RDONLY, b"mode=0")
        elif os.path.exists(path):
            _mount(os.devnull, path, MS_BIND)


def freeze(folder: str, target: str) -> None:
    """Show a folder read-only at `target`, which may be its own path. No later mount inside the
    folder shows there. Call this and the next three only after `cover`.
    """
    bind(folder, target)
    _mount("none", target, MS_PRIVATE)
    _make_read_only(target)


def freeze_tree(folder: str) -> None:
    """Make a folder read-only at every path that leads into it. Call it only after `cover`."""
    for way in writable_ways(folder):
        _mount(way, way, MS_BIND | MS_REC)
        _mount("none", way, MS_PRIVATE | MS_REC)
    for way in writable_ways(folder):
        _make_read_only(way)


def writable_ways(folder: str) -> list[str]:
    """Return the paths at which mounts let a process change this folder, or a part of it.

    They include what is mounted inside the folder, and other mounts of the same file systems.
    """
    mounts = {}  # by their points: the device, and the folder there
    with open("/proc/self/mountinfo", "rb") as table:
        for fields in map(bytes.split, table):
            device, *paths = (re.sub(rb"\\(\d{3})", _unescaped, it) for it in fields[2:5])
            top, point = (PurePath(os.fsdecode(it)) for it in paths)
            mounts[point] = device, top
    inside = [point for point in mounts if point.is_relative_to(folder)]
    ways = {PurePath(folder), *inside}
    for path in list(ways):
        home = next((it for it in (path, *path.parents) if it in mounts), None)
        device, top = mounts[home] if home else (b"", path)
        place = top / path.relative_to(home or path)
        for point, (other, other_top) in mounts.items():
            if other == device and place.is_relative_to(other_top):
                ways.add(point / place.relative_to(other_top))
            elif other == device and other_top.is_relative_to(place):
                ways.add(point)
    return [way for way in sorted(map(str, ways)) if os.path.exists(way) and not is_read_only(way)]


def _unescaped(octal: re.Match[bytes]) -> bytes:
    return bytes([int(octal[1], 8)])


def _make_read_only(mount_point: str) -> None:
    kept = os.statvfs(mount_point).f_flag & LOCKED_FLAGS
    _mount("none", mount_point, MS_REMOUNT | MS_BIND | MS_RDONLY | kept)


def bind(source: str, target: str) -> None:
    """The new mount is read-only if the source's mount is."""
    _mount(source, target, MS_BIND)


def detach(target: str) -> None:
    """Unmount the target and all mounts below it. Files that are open stay so."""
    check(_libc.umount2(os.fsencode(target), MNT_DETACH), f"unmount {target}")


def share_mounts() -> None:
    """Pass later mounts on to the namespaces that descendants make. None reaches the machine."""
    _mount("none", "/", MS_REC | MS_SHARED)


def is_read_only(path: str) -> bool:
    return bool(os.statvfs(path).f_flag & os.ST_RDONLY)


def disarm() -> None:
    """For the command's process, before its exec. After it not even root can lift a cover, or
    reach the files or memory of the worker through /proc.
    """
    header, sets = struct.pack("Ii", CAPABILITIES_V3, 0), (ctypes.c_uint32 * 6)()
    check(_libc.capget(header, sets), "read the capabilities")
    kept = sets[1] & KEPT_CAPABILITIES
    check(_libc.capset(header, struct.pack("6I", kept, kept, 0, 0, 0, 0)), "drop capabilities")
    # Or else root would get them all back at its exec.
    check(_libc.prctl(PR_SET_NO_NEW_PRIVS, *map(ctypes.c_ulong, (1, 0, 0, 0))), "drop privileges")


def forbid(paths: list[str]) -> None:
    """For the command's process, after `disarm`. It needs no namespace.

    Landlock can only allow, so this allows all that lies beside the way to these paths now.
    """
    rights = READ_FILE | REMOVE_DIR | REFER
    rules = _call("use Landlock (Linux 5.19)", CREATE_RULESET, struct.pack("Q", rights), 8, 0)
    above = {path[:at] or "/" for path in paths for at, letter in enumerate(path) if letter == "/"}
    _allow(rules, "/", REFER)
    for folder in above:
        with contextlib.suppress(OSError), os.scandir(folder) as entries:
            for entry in entries:
                if entry.path not in above and entry.path not in paths and not entry.is_symlink():
                    with contextlib.suppress(OSError):
                        _allow(rules, entry.path, rights if entry.is_dir() else READ_FILE)
    _call("apply Landlock's rules", RESTRICT_SELF, rules, 0)
    os.close(rules)


def _allow(rules: int, path: str, rights: int) -> None:
    place = os.open(path, os.O_PATH | os.O_NOFOLLOW)
    try:
        _call(f"allow {path}", ADD_RULE, rules, PATH_BENEATH, struct.pack("=Qi", rights, place), 0)
    finally:
        os.close(place)


def _call(what: str, *words: int | bytes) -> int:
    return check(
        _libc.syscall(*(ctypes.c_long(x) if isinstance(x, int) else x for x in words)), what
    )
