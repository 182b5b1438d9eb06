"""The page of a real cluster, with TLS, in a real browser, while its leader is lost."""

import base64
import hashlib
import shutil

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from selenium.webdriver.support.ui import WebDriverWait

from carousel.net import security
from tests.support.browser import launch
from tests.support.clusters import Shell


def key_digest(path):
    key = x509.load_pem_x509_certificate(path.read_bytes()).public_key()
    der = key.public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)
    return base64.b64encode(hashlib.sha256(der).digest()).decode()


def shown(browser, part):
    return browser.execute_script("return byId(arguments[0]).innerText", part)


@pytest.mark.skipif(not shutil.which("etcd"), reason="needs etcd")
@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_the_page_follows_the_new_leader(tmp_path, fault):
    carousel = Shell(tmp_path)
    carousel.init("--coordinators", 3, "--tls", "--slots", 1)
    names = [node.name for node in carousel.site.cluster.coordinator]
    keys = [key_digest(security.node_files(carousel.site, name).certificate) for name in names]
    trusted = f"--ignore-certificate-errors-spki-list={','.join(keys)}"
    with launch(trusted) or pytest.skip("needs chromium") as browser, carousel.cluster() as local:

        def leader():
            rows = shown(browser, "coordinators").split("\n")
            fresh = shown(browser, "verdict") not in ("", "out of date")
            return fresh and "leader" in rows and rows[rows.index("leader") - 1].split()[0]

        wait = WebDriverWait(browser, 60, 0.05)
        browser.get(carousel.json("page")["url"])
        first = wait.until(lambda _: leader())
        getattr(local, fault)(first)
        wait.until(lambda _: leader() not in (False, first))
        wait.until(lambda _: f"coordinator {first} is" in shown(browser, "alarms"))
        local.resume(first) if fault == "pause" else local.start(first)
