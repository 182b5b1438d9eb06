# A request waited for the end of a production's visit

Found by a model tester, on real processes.

**How it showed.** At a site with no groups and no recent request, a request for the mounted cartridge waited for 139 more files: 84 minutes.

**Cause.** Such a site orders hours of reads ahead. A visit that had all its reads on order was shut to errands, and its production counted as wanting no drive, so that it could not be interrupted for another cartridge either.

**Fix.** A visit with a long order counts as wanting its drive, and an errand can take it over. The new test then found a third way: a new leader fed a visit that the old one had ended for a request, and the request waited for the whole cartridge. So the tape service's hello now says which visits have had their last order.

**Test.** `test_a_request_interrupts_a_visit_that_has_all_its_reads_on_order`, in `tests/core/recall/test_errands.py`.

**Cost, and what else was considered.** A field in the protocol. We first had the new leader close as many visits as exceeded the drives. The request's own visit was closed already, so nothing exceeded them; counting it too would have cost mounts at every failover of a sparse sweep.
