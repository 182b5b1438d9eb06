# An outage of a tape site's polls left every pin behind

**Found** by a model tester, in [the fix for a request that keeps failing](failing-request-is-never-made-again.md). For 60 polls the site answered 500 about every
request that existed, 404 about made-up ones, and took stages. 52 files were never released, and the site held twice `staged_bytes`.

**Cause.** Each request passed for the one broken request, and was given up for good. Nothing was asked about it again, also once the site was well. A release that was refused
for such a request went the same way.

**Fix.** Such holds are only written off. Their request is polled every ten polls, and at once when any poll is answered after one that was not, so before full requests
are made again. When the site answers, they count against `staged_bytes` again, and are cancelled and released. The request is not deleted before that.

The first try did not write the changed rows to the record, which the tests showed.

**Test.** `test_a_request_that_was_given_up_is_released_once_the_site_answers`.

**Cost.** One call in ten polls for each request that stays broken.

**Open.** While the outage lasts, the files that are staged again come on top of `staged_bytes`: only a new request can tell it from the loss of all old ones.
And a gateway that restarts meanwhile does not ask about those requests again, since their rows look like those of requests that the site has disowned.
`test_an_outage_of_all_requests_stays_within_staged_bytes` and `test_a_request_that_was_given_up_is_released_after_a_restart` are expected to fail.

**Since fixed.** Such pins are [parked](../gateway-adapters.md#pins), and keep their room.
