# Intents of manifests that did not fit used up a full folder's reserve

Found by a model tester, on real processes.

`collect` then freed nothing, which undid [the fix for full destinations](full-destination-cannot-be-collected.md). `Outlet._give_back` had left them behind. The tester's script now holds, with and without its trigger.
