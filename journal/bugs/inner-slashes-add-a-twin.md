# `/d//f` and `./d/f` were added beside `/d/f`

Found by a model tester, on real processes.

**How it showed.** One file had three entries.

**Cause.** Only leading slashes were ignored.

**Fix.** A new name is also looked up without its needless parts, unless a library is in S3.

**Test.** `test_a_path_with_needless_parts_is_no_further_file`, in tests/coordinator/test_preparation.py.

**Cost, and what else was considered.** Two more passes over a listing's names, not timed. If the odd spelling came first, the plain one is still added: names are kept as given, and there is no index of their plain forms.
