"""A cluster's folder: making it, reading it, and splitting it among machines."""

import msgspec
import pytest
from cryptography import x509

from carousel.common import files
from carousel.config import ROLES, LibraryConfig, Site
from carousel.consensus.folder import Folder
from carousel.errors import BadInput, Conflict, NotFound, VersionMismatch
from carousel.net import renewal, security
from carousel.site import credentials, init
from carousel.site.bundle import bundle
from tests.support.sites import make_site


def contents(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def test_secrets_are_distinct_and_only_their_owner_can_read_them(site):
    assert len({security.token(site, role) for role in ROLES}) == len(ROLES)
    modes = {path.stat().st_mode & 0o077 for path in [site.secrets, *site.secrets.rglob("*")]}
    assert modes == {0}


def test_only_coordinators_have_certificates_of_the_authority_that_etcd_trusts(site):
    def load(path):
        return x509.load_pem_x509_certificate(path.read_bytes())

    etcd = security.etcd_files(site, "c1")
    load(etcd.certificate).verify_directly_issued_by(load(etcd.authority))
    for name in ("c1", "s1"):
        with pytest.raises(ValueError, match="issuer"):
            served = load(security.node_files(site, name).certificate)
            served.verify_directly_issued_by(load(etcd.authority))


@pytest.mark.parametrize("name", ["worker", "c1"])
def test_renewing_changes_just_the_files_that_it_lists(site, name):
    before = contents(site.folder)
    listed = credentials.renew(site, name)
    assert {path for path, _ in contents(site.folder).items() - before.items()} == set(listed)
    assert renewal.Roles(site).of(security.token(site, "worker")) == "worker"


def test_a_renewed_authority_keeps_the_roots_that_the_site_has_added(site, tmp_path):
    other = make_site(tmp_path / "other", tls=True)
    ours, theirs = (it.secrets / "ca.pem" for it in (site, other))
    ours.write_bytes(ours.read_bytes() + theirs.read_bytes())
    credentials.renew(site, "all")
    assert theirs.read_bytes() in ours.read_bytes()


def test_certificates_hold_on_a_machine_whose_clock_is_years_behind(site):
    certificates = [
        x509.load_pem_x509_certificate(p.read_bytes()) for p in site.secrets.rglob("*.pem")
    ]
    assert {certificate.not_valid_before_utc.year for certificate in certificates} == {1970}


def test_a_second_init_changes_nothing(site):
    before = contents(site.folder)
    with pytest.raises(Conflict):
        make_site(site.folder)
    assert contents(site.folder) == before


@pytest.mark.parametrize(
    "options",
    [{"cap_bytes": 0}, {"pools": ["a b"]}, {"coordinators": 2}, {"storage": ["a:80", "b"]}],
)
def test_a_refused_init_leaves_nothing(tmp_path, options):
    with pytest.raises(BadInput):
        make_site(tmp_path / "cluster", **options)
    assert not (tmp_path / "cluster").exists()


def test_hosts_off_loopback_turn_tls_on_and_it_cannot_be_turned_off(tmp_path):
    site = make_site(tmp_path, storage=["a.example", "b.example"])
    assert site.url(site.storage("s2")).startswith("https://b.example:")
    path = tmp_path / "cluster.toml"
    path.write_text(path.read_text().replace("tls = true", "tls = false"))
    with pytest.raises(BadInput, match="s1 is not on loopback"):
        Site(tmp_path)


@pytest.mark.parametrize(
    ("old", "new", "cause"),
    [
        ("drives = 4", "drivs = 4", "unknown field `drivs`"),
        ("drives = 4", 'drives = "4"', "Expected `int`"),
        ("cap_bytes = 1000000000", "cap_bytes = -1", "cap_bytes"),
        ("drives = 4", "drives = ", "Invalid value"),
    ],
)
def test_a_mistake_in_cluster_toml_gets_its_line(site, old, new, cause):
    path = site.folder / "cluster.toml"
    line = path.read_text().split("\n").index(old) + 1
    path.write_text(path.read_text().replace(old, new))
    with pytest.raises(BadInput, match=cause) as refusal:
        Site(site.folder)
    assert "cluster.toml" in str(refusal.value) and f"line {line}" in str(refusal.value)


def test_sizes_in_cluster_toml_may_have_units_and_each_nodes_mistake_gets_its_line(site):
    path = site.folder / "cluster.toml"
    lines = path.read_text().split("\n")
    places = [n for n, line in enumerate(lines) if line.startswith("output_bytes")]

    def change(place, text):
        path.write_text("\n".join([*lines[:place], text, *lines[place + 1 :]]))

    change(places[1], 'output_bytes = "40 TB"')
    assert Site(site.folder).cluster.storage[1].output_bytes == 40 * 10**12
    for place in places:
        for text in ('output_bytes = "40 tons"', 'output_bytes = "40"', "output_byte = 1"):
            change(place, text)
            with pytest.raises(BadInput, match=f"line {place + 1}: .*output_byte"):
                Site(site.folder)


def test_another_format_of_cluster_toml_is_refused(site):
    path = site.folder / "cluster.toml"
    path.write_text(path.read_text().replace("format = 1", "format = 2"))
    with pytest.raises(VersionMismatch):
        Site(site.folder)


def test_adding_a_storage_node_is_safe_to_repeat(site):
    node = init.add_storage(site, "s4", "127.0.0.1")
    before = contents(site.folder)
    assert init.add_storage(Site(site.folder), "s4", "127.0.0.1") == node
    for name, host in (("s4", "localhost"), ("../s5", "127.0.0.1"), ("c1", "127.0.0.1")):
        with pytest.raises(BadInput):
            init.add_storage(Site(site.folder), name, host)
    assert contents(site.folder) == before
    assert Site(site.folder).storage("s4") == node


@pytest.mark.parametrize(
    ("name", "tokens", "keys"),
    [
        ("worker", ["worker.token"], []),
        ("tape", ["node.token"], []),
        ("s1", ["node.token"], ["secrets/s1/tls.key"]),
        ("c1", ["node.token"], ["secrets/c1/etcd.key", "secrets/c1/tls.key"]),
    ],
)
def test_a_bundle_holds_only_its_machines_secrets(site, tmp_path, name, tokens, keys):
    paths = bundle(site, [name], tmp_path / "out")
    assert [path.name for path in paths if path.suffix == ".token"] == tokens
    assert [str(path) for path in paths if path.suffix == ".key"] == keys


def test_only_the_first_bundle_of_a_coordinator_may_found_the_cluster(site, tmp_path):
    founders = []
    for folder in (tmp_path / "first", tmp_path / "second"):
        bundle(site, ["c1"], folder)
        founders.append(Folder(site, "c1", Site(folder).data("c1")).is_founder)
    assert founders == [True, False]
    with pytest.raises(NotFound, match="choose from"):
        bundle(site, ["c9"], tmp_path / "third")


def test_a_failed_write_leaves_the_old_file(tmp_path):
    files.write_atomic(tmp_path / "a", b"old")
    with pytest.raises(ZeroDivisionError), files.replacing(tmp_path / "a") as file:
        file.write(b"new")
        raise ZeroDivisionError
    assert contents(tmp_path) == {tmp_path / "a": b"old"}


def test_a_data_folder_has_one_user_one_owner_and_one_format(tmp_path, monkeypatch):
    with files.locked(tmp_path), pytest.raises(Conflict), files.locked(tmp_path):
        pass
    for version in (1, 1, 2, 2):
        monkeypatch.setattr(files, "FORMAT", version)
        files.claim_folder(tmp_path, "storage", "s1")
    with pytest.raises(Conflict):
        files.claim_folder(tmp_path, "storage", "s2")
    monkeypatch.setattr(files, "FORMAT", 1)
    with pytest.raises(VersionMismatch, match="has format 2"):
        files.claim_folder(tmp_path, "storage", "s1")


@pytest.mark.parametrize(
    ("racks", "witnesses"),
    [("", "12345"), ("aaabbbccc", "12457"), ("aaaabbbb", "123567"), ("aaaaaaab", "12348")],
)
def test_the_witnesses_are_spread_over_the_racks(tmp_path, racks, witnesses):
    site = init.create(tmp_path, cap_bytes=1, coordinators=1, storage=len(racks) or 7, racks=racks)
    assert site.cluster.witnesses == [f"s{number}" for number in witnesses]


def test_an_added_node_is_in_the_rack_of_its_host_or_must_name_one(tmp_path):
    hosts = ["127.0.0.2", "127.0.0.3"]
    site = init.create(tmp_path, cap_bytes=1, coordinators=1, storage=hosts, racks=["a", "b"])
    with pytest.raises(BadInput, match="--rack"):
        init.add_storage(site, "s3", "127.0.0.4")
    assert site.cluster.named_rack(init.add_storage(site, "s3", "127.0.0.2")) == "a"


def test_a_real_site_does_not_inherit_the_simulated_librarys_clock(tmp_path):
    site = init.create(tmp_path, cap_bytes=10**9, tape=LibraryConfig(time_scale=100))
    assert site.cluster.tape.time_scale == 100
    keys = msgspec.toml.decode((path := tmp_path / "cluster.toml").read_text())
    keys["tape"] |= {"kind": "commands", "root": "/hsm", "staged_bytes": 10**12}
    del keys["tape"]["path"], keys["tape"]["others_mount_s"]
    path.write_bytes(msgspec.toml.encode(keys))
    with pytest.raises(BadInput, match="simulated_time_scale"):
        Site(tmp_path)
