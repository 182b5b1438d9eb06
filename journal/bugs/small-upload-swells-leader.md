# An upload of 729 bytes took 2 GB of the leader's memory

A model tester found it on real processes. It had one name of 100 kB in 10,000 rows.

**Cause.** Work went to a thread or a process by its rows alone, and text was unpacked before its length was checked.

**Fix.** `tables.upload_weight` reads a small upload's text as dictionaries. It refuses overlong cells, and sends the
work to a process if the text is large. That process asks the kernel to end it first when memory runs out.

**Test.** `tests/coordinator/test_bounds.py`, `test_an_upload_is_weighed_before_it_is_unpacked`. It fails on e457525.
The tester's script now holds, with its trigger and without.

**Cost.** A second read of uploads of up to 500,000 rows.

**On the way.** Parsing every upload in a process would add a second to each submission. Larger uploads are not weighed,
so one can still swell its own process, and a file whose footer lies about its pages is believed.
