# Storage nodes did not trust the system's folder of authorities

Found by a model tester, on real processes.

**How it showed.** With the site's authority in `SSL_CERT_DIR`, `library check` passed, but no file of over 64 KiB came.

**Cause.** They were sent the system's file or else its folder, while the gateway trusts both.

**Fix.** They are sent both, with each authority once.

**Test.** `test_nodes_trust_both_the_systems_file_and_its_folder` in tests/tape/gateway/test_credentials.py.
