# Two fixes of `map` sent too much, and one too little

A model tester found seven regressions on real processes, minutes after the fixes for [subclasses](map-drops-subclasses.md), [classes' bodies](map-sorts-class-attributes.md) and [needless globals](map-sends-global-of-any-text.md).

| how it showed | cause | fix |
| --- | --- | --- |
| An unrelated subclass with a lock, a large table or an unsent module stopped the map | `__subclasses__` brought every subclass of the notebook | Only those of the classes that are sent anyway go |
| A set found no key: 1,000 hits for 594 | Those subclasses lay inside another class's state | They lie in their own base's, and [early objects are mended](map-builds-objects-of-half-made-class.md) |
| A cell that was run again changed the order of cuts, and an unrelated `__init_subclass__` ran twice | They were taken from the globals | They are taken from `__subclasses__`, and made before their base has its hook |
| `gain = lib.Base.UNSET` was another object, and `lock = lib.Base.lock` was refused | An attribute that repeats a base's was sent as a copy | It is sent only if it is a number or a text, or if the class would inherit something else |
| The keys `"pt"` and `"eta"` sent arrays of those names | Beside `globals()`, every text counted | Only one that is looked up there counts, and not a cache that the function sets. A class's body does not ask for a name that it has set |
| A query's global of 12 MB was left out | The limit was half of what can be sent | It is the whole |
| Python 3.9 gave an `AttributeError`, and not the message about versions | It has no `KW_ONLY` | That is optional |

The first five had one mistake in common: a guess at what the function might use, in place of what it does.

**Test.** `test_bystanders_are_not_sent` and the test after it. The last row was checked by the tester's script, since the suite has no Python 3.9.
