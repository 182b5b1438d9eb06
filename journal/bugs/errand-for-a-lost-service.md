# Reads were ordered from a tape service that had just gone

Found by the lab's `weeks 3 renew`. A request arrived within 0.1 s of the tape service's restart. Four of its tasks, and one of another campaign, had not run seven minutes later.
`why` said that all their files were staged, and no node had them.

**Cause.** `Errands.go_first` returns early while no library can be asked, and did so before clearing the last step's mark that drives were to be offered. `go_last` then began errands.
Their room was set aside, but `Visits.order` sends nothing without a connection, and so never listed the visits. Only a failover would have cleared the books.

**Cure.** The mark is cleared first. `validate` knows this state, but no trial had lost the service in the step after an offer. `test_no_errand_begins_just_after_the_tape_service_has_gone` does.
