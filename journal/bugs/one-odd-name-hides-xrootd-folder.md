# One name that is not UTF-8 hid its whole folder at XRootD

Found by a model tester, on real processes.

**How it showed.** Nothing in or below the folder was added, and the file was not named.

**Cause.** The server puts a name's bytes into its XML as they are, and the parser refused the document.

**Fix.** What XML cannot hold passes the parser in hex, so the name is skipped and reported like any unfit one. A line break turned out worse: the server then gives members' facts as their names. Such a listing is cut there, and its folder counts as not listed.

**Test.** `test_a_name_that_is_no_xml_hides_no_other` and the next, in tests/tape/test_xrootd.py.

**Cost, and what else was considered.** An answer is read as UTF-8, whatever it declares. A lenient parser was not used, since it would also take a cut listing.
