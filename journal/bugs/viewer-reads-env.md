# A viewer could read the values of a campaign's `env`

Found by a model that read the code.

**How it showed.** `GET /v1/campaigns/NAME` gave a password in `env` to the dashboards' token.

**Cause.** Decisions and history already told only the names. The detail had the whole specification, whoever asked.

**Fix.** The values are `(hidden)`, except from operators and the campaign's owner. Neither the command line nor the page reads them.

**Test.** `tests/coordinator/test_api.py`, with each kind of token.

**Cost.** A program that read `env` with a viewer's token needs another. A command that prints its environment still puts it in its log.
