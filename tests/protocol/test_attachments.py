"""Packing and unpacking the files that a campaign sends."""

import os

import msgspec
import pytest

from carousel.errors import BadInput, TooLarge
from carousel.protocol import attachments


def test_a_folder_comes_out_as_it_went_in_and_its_times_and_caches_do_not_count(tmp_path):
    (lib := tmp_path / "lib").joinpath("empty").mkdir(parents=True)
    (lib / "größe.sh").write_bytes(b"\xff")
    (lib / "größe.sh").chmod(0o700)
    (lib / "link").symlink_to("größe.sh")
    attachment = attachments.pack(lib)
    os.utime(lib / "größe.sh", (0, 0))
    (lib / "__pycache__").mkdir()
    assert attachments.pack(lib) == attachment
    attachments.check(attachment)
    attachments.unpack(attachment, out := tmp_path / "out")
    assert sorted(path.name for path in out.iterdir()) == ["empty", "größe.sh", "link"]
    assert (out / "link").read_bytes() == b"\xff"
    assert os.access(out / "größe.sh", os.X_OK)


def test_what_cannot_be_sent_is_named(tmp_path):
    with (tmp_path / "big").open("wb") as file:
        file.truncate(10**12)
    with pytest.raises(TooLarge, match="big has over 20"):
        attachments.pack(tmp_path / "big")
    os.mkfifo(tmp_path / "pipe")
    (tmp_path / "loop").mkdir()
    (tmp_path / "loop/again").symlink_to(".")
    for name in ("pipe", "loop", "absent"):
        with pytest.raises(BadInput, match=f"{name}.* cannot be sent"):
            attachments.pack(tmp_path / name)


@pytest.mark.parametrize(
    "paths", [[], [["a"]], [[], [".."]], [[], ["/a"]], [[], ["a", "b"]], [[], []]]
)
def test_an_attachment_must_be_one_tree_of_plain_names(paths):
    with pytest.raises(BadInput, match="attachment"):
        attachments.check(
            attachments.MAGIC + msgspec.msgpack.encode([[x, False, None] for x in paths])
        )
