# A renamed account kept its old role

A model tester found it at 81d249f5, with a script of this name. Its operator's token outlived a sign-in as a reader.

**Cause.** Earlier sign-ins were found by name.

**Fix.** They are found by account. [what-a-person-may-send](../what-a-person-may-send.md) has the design.

**Test.** `tests/core/people/test_tokens.py`, `test_an_account_that_signs_in_under_a_new_name_loses_its_earlier_sign_ins`.
