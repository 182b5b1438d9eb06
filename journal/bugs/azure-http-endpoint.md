# `az://` never delivered to an `http://` endpoint

**Found** by a model tester, against a stand-in. Every delivery failed with "HTTP error: builder error", though the manual allows such an endpoint.

**Cause.** The library wants `AZURE_ALLOW_HTTP`, which only the tests' stand-in set.

**Fix.** The storage node sets it, unless its environment has it.

**What failed.** As `client_options`, it hid the environment's other options: `AZURE_USER_AGENT` no longer arrived. As `config`, it made the library panic.

**Test.** The stand-in no longer sets it, and `test_a_denial_by_azure_is_of_that_path` then failed without the fix. The tester's script holds, with its trigger and without.

**Cost.** The library no longer insists on TLS, as with the other stores. `AZURE_ALLOW_HTTP=false` brings that back.
