# A scan skipped names with `:`, `=` or `+` at a door that echoes the asker's spelling

Found by a model tester, on real processes.

**How it showed.** The door was a mock, made from the source of the WebDAV library of dCache and StoRM.

**Cause.** [The proof of quoting](xrootd-scan-invents-names.md) wanted the name back exactly as it was listed.

**Fix.** It is also proof if the site finds the unquoted name, and not the listed one.

**Test.** `test_a_site_may_echo_a_name_in_the_askers_own_spelling`.
