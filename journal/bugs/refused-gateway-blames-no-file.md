# A corrupt large file was never held if the site denied downloads to the gateway's machine

**Found** by a model tester. The nodes fetched 299 of 300 files. The corrupt one was staged some 470 times in 600 polls, and the only alarm said that the campaign had not advanced.

**Cause.** Before a wrong download is blamed on its file, the gateway downloads a sound one itself. That failed, so the site was blamed, and the file was ordered again.

**Fix.** If the gateway cannot even begin the download that a node has just made, its test says little. Such a test counts against the site for only 240 polls in which no file is served, like others that are unsure.
A test by the node itself would be better, and needs a new kind of order, for a copy that the leader has set no room aside for.

**Test.** `test_a_wrong_file_is_blamed_though_the_gateway_may_not_download` failed without the fix. It used to ask for blame at the first failure, which would also hold sound files in any short spell of wrong bytes.
It now asks for no blame within those polls, and for blame after them. The tester's script held both with this fix and just before it, so it shows nothing either way.

A model tester judged that version weaker: it got its blame only with `UNSURE_POLLS` at 0, and no test failed if every test of the site was taken for denied. The first version cannot hold. At the first failure, a gateway that may not download
sees the same for one corrupt file as for a spell of wrong bytes, so to blame the one is to hold sound files in the other. The test now sets the witness's clock and leaves the constant alone: no blame at poll 239, and blame at 241.
`test_but_never_while_the_site_is_merely_failing` fails if every test is taken for denied.

**Cost.** One more request for each wrong download by a node. The file is staged again now and then for those polls. If a site denies the gateway and also gives the nodes wrong bytes for over 240 polls, sound tasks are held until a `retry`.
