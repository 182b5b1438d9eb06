# XRootD refused a proxy if `authorities` was a PEM file

Found by a model tester, on real processes.

**How it showed.** Every `xrdfs` failed with "Auth failed", and our certificate was blamed.

**Cause.** The file went in `X509_CERT_FILE`, but GSI reads only a hashed folder.

**Fix.** The file is split into a temporary hashed folder, which is made again if it changes or is cleared away.

**Test.** `test_a_grid_client_is_given_the_same_credentials` in tests/tape/gateway/test_credentials.py. It had required the variable that does not work, and now verifies a certificate against the folder.

**Cost, and what else was considered.** A process that is killed leaves that small folder behind.
