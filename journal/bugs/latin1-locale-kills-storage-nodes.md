# Under a Latin-1 locale, delivering a Greek name ended the storage nodes

A model tester found it on real processes. They died again at every start.

**Cause.** The name could not be encoded for the file system, and that error was not caught. **Fix.** That output is refused and kept, with an alarm that names the locale, and the others go on. As a mere outage it would
have held them up. It cost nothing.

**Test.** `tests/storage/export/test_export_races.py`, `test_a_name_outside_the_nodes_locale_is_refused_alone`, which fails on e457525. The tester's control holds. With its trigger the script now ends with no verdict: it allows a refusal in words, but looks only for a delivery or a dead node, and finds neither.
