# A task lacked a class's override, and a submodule

**Ended** by [a new order of loading, and stand-ins](../map-order-and-stand-ins.md). The rest of this entry tells of the time before.

Found by a model tester, on real processes. It stayed open for the submodule.

**How it showed.** `class C(Barrel, Simulated): gain = 1` had the gain 2 of `Barrel`'s base, with no error. A submodule that only a comprehension used was not imported.

**Cause.** cloudpickle drops an attribute that equals any base's, whatever the order of the bases. It looks for submodules only in a function's outermost code.

**Fix.** [Such attributes are put back](map-sorts-class-attributes.md).

**Tried, and undone.** To search inner code too mended the submodule. But an attribute `.plot` there then imported `pkg.plot`, which a sound map's workers could not load.

**Test.** A case of `test_what_refers_to_each_other_is_put_together_as_it_was`, and `test_a_submodule_that_only_inner_code_uses_is_sent`, which is expected to fail.
