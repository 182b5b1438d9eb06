"""`drive` in cluster.toml."""

import msgspec
import pytest

from carousel.config import LibraryConfig, Site
from carousel.errors import BadInput
from carousel.site import init


def edited(folder, old, new):
    path = folder / "cluster.toml"
    assert old in path.read_text()
    path.write_text(path.read_text().replace(old, new))
    return Site(folder).cluster.tape


def test_a_kind_replaces_the_defaults_that_init_wrote_but_no_chosen_figure(tmp_path):
    init.create(tmp_path, cap_bytes=10**9, tape=LibraryConfig(unmount_s=44))
    tape = edited(tmp_path, "[tape]\n", '[tape]\ndrive = "LTO-9"\n')
    assert (tape.drive_bytes_per_s, tape.wraps, tape.unmount_s) == (400e6, 280, 44)


def test_no_figure_of_a_kind_outlasts_a_change_of_kind(tmp_path):
    init.create(tmp_path, cap_bytes=10**9, tape=LibraryConfig(drive="LTO-9"))
    assert edited(tmp_path, "LTO-9", "LTO-8") == LibraryConfig(drive="LTO-8")
    with pytest.raises(BadInput, match=r"line \d+: tape.drive: .*LTO8"):
        edited(tmp_path, "LTO-8", "LTO8")


def test_a_table_that_is_edited_for_a_real_site_leaves_the_order_to_the_site(tmp_path):
    init.create(tmp_path, cap_bytes=10**9, tape=LibraryConfig(drive="LTO-9"))
    keys = msgspec.toml.decode((path := tmp_path / "cluster.toml").read_text())
    keys["tape"] |= {"kind": "commands", "root": "/hsm", "staged_bytes": 10**12}
    del keys["tape"]["path"], keys["tape"]["others_mount_s"], keys["tape"]["simulated_time_scale"]
    path.write_bytes(msgspec.toml.encode(keys))
    assert Site(tmp_path).cluster.tape.reorders
