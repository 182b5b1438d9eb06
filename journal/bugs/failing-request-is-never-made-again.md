# A stage request that the site kept failing was never made again

**Found** by a model tester. The site answered 500 or 410 to every call about one request, or 403 about all earlier ones, as after a token is renewed
under another subject. The campaign stopped at 188, 198 or 48 of 200 tasks, also after a restart.

**Cause.** Only a 404 counted as the loss of a request. Otherwise it was polled for ever, and its holds kept their part of `staged_bytes`.

**Fix.** After ten polls in a row that the site fails for this request alone (`SiteClient.shuns`), its holds are recorded as `request_lost`, and the wanted files
are staged again. A release that is refused for such a request is recorded as `release_refused`. Polls also go on past a request with no news.

The 404 for a made-up request is not proof enough: a site may give that to a stranger's token, and 403 for every real request. So `archiveinfo` must know one of the files too.
Each lost file counts as a failure of the site, so if every request fares so, the gateway soon stages only one file now and then.

**Tests.** `tests/tape/test_stubborn_calls.py`: `test_a_request_that_the_site_keeps_failing_is_made_again` and the three after it.

**Cost.** Trouble with one request that outlasts ten polls loses its place in the site's queue, and may leave pins, which `library pins` lists.
