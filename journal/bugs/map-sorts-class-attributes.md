# A task saw a notebook class's attributes in alphabetical order

Found by a model tester, on real processes. 0.4.0 has it too.

**How it showed.** A record's layout was read from `vars(Header)`. By hand `run` was 1997, and mapped it was 40815, with no error.

**Cause.** cloudpickle sorts a class's attributes. It also drops one that equals a base's, which `vars` then lacks.

**Fix.** `mapped_task._restore_body` puts them in their order. A dropped one comes back, [unless it is an object that is inherited anyway](map-fixes-send-bystanders.md).

**Test.** `test_a_class_has_its_attributes_in_their_order_and_those_that_it_repeats`.
