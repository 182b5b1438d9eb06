# The cursor never got a page from a far site

Found by a model tester, on real processes.

**How it showed.** With 100 manifests at an XRootD 150 ms away, `outputs --since 0` failed after five minutes.

**Cause.** A page was 100 manifests, read one after another, however long that took. Each try ran out of time.

**Fix.** A page also ends after 3 s.

**Test.** `tests/storage/export/test_manifests.py`, `test_a_slow_place_gives_a_shorter_page`.

**Cost, and what else was considered.** More pages at a slow place, each with a listing. A longer limit for the order would only move the distance at which it fails.
