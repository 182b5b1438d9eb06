# Some plain requests got a bare 500

A model tester found it on real processes. They were `inventory list --campaign STEP`, and `plan` under a buffer limit
of 0.

**Cause.** The forecast divided by the room, and the server turned only its own errors into JSON. The step's listing has
an entry of its own.

**Fix.** The division is guarded, and so is an estimate too short to divide. Any other error is a 500 in JSON with the
code `internal`, a wrong method is a 405 in JSON, and deep JSON and odd column types are a 400.

**Test.** `tests/coordinator/test_bounds.py`, `test_every_error_is_json`; `tests/coordinator/test_troubles.py`,
`test_empty_inputs_are_planned_in_a_buffer_of_no_bytes`. It fails on e457525. The tester's script now holds, with its
trigger and without.

**Cost.** None. aiohttp itself still answers an address of over 8,190 bytes in plain text.
