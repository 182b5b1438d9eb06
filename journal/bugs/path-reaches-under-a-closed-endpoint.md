# A `path` reached under an endpoint that was closed to its owner

Found by a model tester, on real processes, with the script `rights/path-reaches-under-a-closed-endpoint.py`.

**How it showed.** With an open endpoint in `url`, and `path = "official/..."`, a student wrote under production's endpoint.

**Cause.** Only `url` was looked at.

**Fix.** `config.closed_endpoint` judges a whole path: it may not lead into a nearer endpoint that is open to fewer groups than the destination's. `submit` and `amend` ask it about the folders that the template names. A storage node asks it about each file.

**Test.** `tests/storage/export/test_barred.py`, and `tests/coordinator/test_access.py`, `test_a_path_cannot_lead_into_a_closed_endpoint`.

**What failed, and wrong guesses.** The coordinator's check cures the script alone, but a campaign, task or file named `official` leads there too. Refusing every template that might do so would refuse the default one. The nodes do not know a campaign's group, so the rule does not depend on it.

**Cost.** Those who may use both endpoints must also put the inner one in `url`.
