# A task's value never reached its script, which committed

| the script | committed | cause | now |
| --- | --- | --- | --- |
| `x "$f" --skip={first} "y"`, `-F'{sep}'`, `'a\t{first}'` | the text `{first}`, or a slip such as `{inptu}` | `f" ... "` passed for an f-string, and `\t{x}` for a pattern's class | An f-string begins only where a Python expression can, and `\t`, `\n` and `\r` take no braces |
| `{next}`, `$p{first}`, with such a column | the text | another language was preferred, without a word | Refused, since either may be meant |
| `{2theta}`, `{run-id}` | the text | only identifiers were looked for in the table | Filled in |
| `"$CAROUSEL_COLUMN_first"` | an empty value | only placeholders kept a column | It keeps the column, and is refused if there is none |
| `gzip -c ${input}` | a gzip of nothing | there is no `-u` | Refused, unless the script has the name before `=` or as a word |
| `redo --script 'echo {dataset}'`, of a campaign of 0.3.0 | the text | the old rules went with the campaign | A `script` always has today's |

Filling a column in everywhere was the simpler rule, but would silently rewrite `f"{name}"` for any table with a column `name`.
A heading with a space, written as `{First event}`, is still text, since `{print x}` must be.

**Tests.** In `tests/protocol/test_braces.py`, from `test_a_shells_words_do_not_pass_for_another_language` on.
