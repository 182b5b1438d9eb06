# Fixes of `map` that guessed what a function uses broke sound maps

A model tester found 13 regressions in three rounds, on real processes, minutes after each fix. Five were wrong in silence.

| the fix | what became of it |
| --- | --- |
| [Sending subclasses, and globals that are looked up](map-drops-subclasses.md) | Undone |
| [Searching more texts, and classes' bodies](map-omits-global-of-listed-query.md) | Undone |
| [Importing submodules for inner code](map-drops-override-and-submodule.md) | Undone |
| [Loading twice](map-builds-objects-of-half-made-class.md) | Undone, and so were the fixes that followed it |
| [Sending attributes that repeat a base's](map-sorts-class-attributes.md). `gain = lib.Base.UNSET` became another object, and `lock = lib.Base.lock` was refused | One is sent only if it is a number or a text in a class with no metaclass, or if the class would inherit something else, other than its `__dict__` |
| [Leaving out a query's global of over 10 MB](map-sends-global-of-any-text.md), which had worked | The limit is all that can be sent |
| [Sending `KW_ONLY` by name](map-breaks-dataclass-defaults.md). Python 3.9 then gave an `AttributeError`, and not the message about versions | It is optional. The suite has no Python 3.9, so only the tester's script shows this |

**The lesson.** What stayed puts together faithfully what is sent anyway. What went tried to send more, and whatever is sent needlessly can stop a map.

**Test.** `test_bystanders_are_not_sent`, and the two tests after it.
