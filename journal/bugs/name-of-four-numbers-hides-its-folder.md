# A name that began with four numbers passed for a garbled listing

Found by a model tester, on real processes.

**How it showed.** It and its neighbours were left out.

**Cause.** [The pattern for a member's facts](one-odd-name-hides-xrootd-folder.md) was too loose.

**Fix.** It has their whole form, with an id of nine digits or more.

**Test.** In tests/tape/test_xrootd.py, `test_a_name_of_four_numbers_garbles_nothing`.
