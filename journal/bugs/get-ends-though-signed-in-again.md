# A `get` ended though its owner had signed in again

A model tester found it at 81d249f5, with a script of this name. It exited with 5 when the earlier sign-in expired.

**Cause.** The link's refusal was final.

**Fix.** The link is only closed. The client opens it again with its folder's token, and is refused then if that has ended too.

**Test.** `tests/coordinator/test_downloads.py`, `test_a_link_whose_token_has_ended_may_be_opened_again_with_another`.
