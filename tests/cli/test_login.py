"""Signing in at a real issuer, on three coordinators with TLS."""

import base64
import json
import shutil
import ssl
import subprocess
import urllib.request

import pytest
from joserfc import jwk, jwt
from msgspec.structs import replace

from carousel.client import Client, login
from carousel.config import Grant, Login
from carousel.errors import BadInput, Conflict, Forbidden
from carousel.net import security
from carousel.site import init
from carousel.site.local import CAROUSEL
from tests.support import issuers
from tests.support.clusters import Shell, write_files
from tests.support.sites import eventually

pytestmark = issuers.needs_issuer
FORBIDDEN = 5
COPY = ["cp", "{input}", "{output}/out"]
GROUPS = {
    "/helix": Grant(role="reader"),
    "/helix/production": Grant(role="owner", group="production"),
}


@pytest.fixture(scope="module")
def issuer():
    with issuers.running() as issuer:
        yield issuer


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    shell = Shell(folder := tmp_path_factory.mktemp("login"))
    write_files(folder / "raw", 3, 1_000)
    shell.init("--archive", "raw", "--tls", "--coordinators", 3 if shutil.which("etcd") else 1)
    issuers.give_secret(shell.site)
    with shell.cluster() as shell.local:
        shell("inventory", "scan", "raw")
        shell("group", "set", "production")
        yield shell


@pytest.fixture
def carousel(cluster, issuer):
    issuer.change_id_token, issuer.client_id = lambda token: token, None
    configure(cluster, issuer)
    return cluster


def configure(carousel, issuer, **keys):
    table = Login(issuer=issuer.url, client_id="carousel", groups=GROUPS, **keys)
    init.save(carousel.site.folder, replace(carousel.site.cluster, login=table))


def url_of(carousel, role="leader"):
    rows = sorted(carousel.json("status")["coordinators"], key=lambda it: it["role"] != role)
    return carousel.site.url(carousel.site.coordinator(rows[0]["name"]))


def authority(carousel):
    return security.authority_files(carousel.site, security.AUTHORITY).certificate


def browse(carousel, subject, link=None):
    trust = urllib.request.HTTPSHandler(
        context=ssl.create_default_context(cafile=authority(carousel))
    )
    return issuers.browse(link or f"{url_of(carousel)}/login?for=command", subject, trust)


def sign_in(carousel, subject, folder):
    def ask(link):
        return browse(carousel, subject, link).split()[-1]

    return login(url_of(carousel), carousel.folder / folder, authority(carousel), ask)


def test_a_person_signs_in_at_a_follower_and_works_through_a_failover(carousel, issuer):
    issuer.add("u1", "ann", "/helix", "/helix/production")
    url = url_of(carousel, "follower")
    token = browse(carousel, "u1", f"{url}/login?for=command").split()[-1]
    words = [*CAROUSEL, "login", url, "--ca", authority(carousel), "-c", carousel.folder / "ann"]
    done = subprocess.run(
        words, input=token, capture_output=True, text=True, start_new_session=True
    )
    assert "You are ann, with the role owner, in the group production" in done.stdout, done.stderr
    carousel("submit", carousel.campaign("reco", COPY, {"files": ["*"]}), "-c", "ann")
    (leader,) = (
        it["name"] for it in carousel.json("status")["coordinators"] if it["role"] == "leader"
    )
    carousel.local.kill(leader)
    carousel.local.start(leader)
    carousel.local.wait_ready()
    carousel("wait", "reco", "-c", "ann")
    assert "3 files" in carousel("outputs", "reco", "--fetch", "out", "-c", "ann")
    row = carousel.json("status", "reco")
    assert (row["owner"], row["group"]) == ("ann", "production")
    carousel("limit", "--drives", 1, "-c", "ann", status=FORBIDDEN)


@pytest.mark.skipif(not shutil.which("etcd"), reason="needs etcd")
def test_login_waits_for_a_failover_that_comes_as_the_token_is_pasted(carousel, issuer):
    issuer.add("u13", "ivy", "/helix")
    roles = {it["role"]: it["name"] for it in carousel.json("status")["coordinators"]}

    def ask(link):
        token = browse(carousel, "u13", link).split()[-1]
        carousel.local.kill(roles["leader"])
        return token

    url = carousel.site.url(carousel.site.coordinator(roles["follower"]))
    try:
        assert login(url, carousel.folder / "ivy", authority(carousel), ask).name == "ivy"
    finally:
        carousel.local.start(roles["leader"])
        carousel.local.wait_ready()


def test_nobody_gets_a_role_by_default(carousel, issuer):
    issuer.add("u2", "bob", "/other")
    assert "no group of bob has a role here" in browse(carousel, "u2")
    assert "has no 'preferred_username'" in browse(carousel, "unknown")
    assert "bob" not in carousel("token", "list")


def test_a_name_stays_with_its_first_holder_until_an_operator_frees_it(carousel, issuer):
    carousel("token", "create", "robot", "--role", "owner", "--to", "robot")
    issuer.add("u3", "Robot", "/helix")
    issuer.add("u4", "cy", "/helix")
    issuer.add("u5", "cy", "/helix")
    issuer.add("u6", "operator", "/helix")
    sign_in(carousel, "u4", "cy")
    for subject in ("u3", "u5"):
        assert "belongs to another account" in browse(carousel, subject)
    assert "cannot be a person's name" in browse(carousel, "u6")
    carousel("token", "revoke", "cy")
    carousel("status", "-c", "cy", status=FORBIDDEN)
    assert "You are cy" in browse(carousel, "u5")


def test_a_sign_in_expires_on_the_storage_nodes_too_and_can_be_renewed(carousel, issuer):
    issuer.add("u7", "dee", "/helix")
    configure(carousel, issuer, lifetime_s=10)
    sign_in(carousel, "u7", "dee")

    def dee():
        return next(it for it in carousel.json("token", "list") if it["name"] == "dee")

    eventually(lambda: dee()["revoked_at"], 120)  # storage nodes are told of each revocation
    assert "give `carousel login` again" in carousel("status", "-c", "dee", status=FORBIDDEN)
    issuer.add("u8", "dee", "/helix")
    assert "belongs to another account" in browse(carousel, "u8")
    configure(carousel, issuer)
    sign_in(carousel, "u7", "dee")
    carousel("status", "-c", "dee")


def test_a_sign_in_with_other_rights_ends_the_earlier_ones(carousel, issuer):
    issuer.add("u9", "eve", "/helix/production")
    for folder in ("laptop", "desk"):
        sign_in(carousel, "u9", folder)
    carousel("status", "-c", "laptop")
    issuer.add("u9", "eve", "/helix")
    assert sign_in(carousel, "u9", "desk").role == "reader"
    with Client(carousel.folder / "laptop") as client, pytest.raises(Forbidden):
        client.status()


def parts(token):
    return [json.loads(base64.urlsafe_b64decode(it + "==")) for it in token.split(".")[:2]]


def encoded(part):
    return base64.urlsafe_b64encode(json.dumps(part).encode()).rstrip(b"=").decode()


def with_another_key(token):
    return jwt.encode(*parts(token), jwk.RSAKey.generate_key(2048))


def with_other_groups(token):
    head, _, signature = token.split(".")
    return f"{head}.{encoded(parts(token)[1] | {'groups': ['/helix/production']})}.{signature}"


def unsigned(token):
    head, claims = parts(token)
    return f"{encoded(head | {'alg': 'none'})}.{encoded(claims)}."


@pytest.mark.parametrize(
    ("forge", "cause"),
    [
        (with_another_key, "bad_signature"),
        (with_other_groups, "bad_signature"),
        (unsigned, "algorithm"),
        (lambda _: "x", "decode_error"),
    ],
)
def test_a_forged_id_token_is_refused(carousel, issuer, forge, cause):
    issuer.add("u10", "fay", "/helix")
    issuer.change_id_token = forge
    assert cause in browse(carousel, "u10")
    assert "fay" not in carousel("token", "list")


def test_an_id_token_for_another_client_or_another_sign_in_is_refused(carousel, issuer):
    issuer.add("u11", "gil", "/helix")
    issuer.client_id = "stranger"
    assert "'aud'" in browse(carousel, "u11")
    seen = []
    issuer.client_id, issuer.change_id_token = None, lambda token: seen.append(token) or seen[0]
    assert "You are gil" in browse(carousel, "u11")
    assert "nonce" in browse(carousel, "u11")
    link = f"{url_of(carousel)}/login/callback?code=1&state=2"
    assert "this sign-in began elsewhere" in browse(carousel, "u11", link)


def test_keys_rotate_tokens_expire_and_the_issuer_goes_down(carousel, issuer):
    issuer.add("u12", "hal", "/helix")
    sign_in(carousel, "u12", "hal")
    keys = issuer.keys()
    issuer.stop()
    assert "Tokens from earlier sign-ins still work" in browse(carousel, "u12")
    carousel("status", "-c", "hal")
    issuer.start("--token-max-age", "-600")
    issuer.add("u12", "hal", "/helix")
    assert "expired" in browse(carousel, "u12")
    issuer.start()
    issuer.add("u12", "hal", "/helix")
    assert issuer.keys() != keys and "You are hal" in browse(carousel, "u12")


def test_login_overwrites_no_other_folder_and_sends_no_token_in_the_clear(carousel):
    url, token = url_of(carousel), security.new_personal_token()
    with pytest.raises(Conflict, match="not from an earlier sign-in"):
        login(url, carousel.site.folder, ask=lambda _: token)
    with pytest.raises(BadInput, match="no coordinator's address"):
        login("http://carousel.invalid:7400", carousel.folder / "new", ask=lambda _: token)
    with pytest.raises(BadInput, match="name it with --ca"):
        login(url, carousel.folder / "new", ask=lambda _: token)
    assert not (carousel.folder / "new").exists()
