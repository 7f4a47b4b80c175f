# An array's computed text was one item

Script: `tests/bugs/postgres/bug_computed_text_of_array_is_one_item.py`. Found by an independent tester of the clients.

**How it showed.** `DELETE … WHERE id <> ALL(…)` took every row.

**Cause.** Only a literal right under the cast was read as an array.

**Fix.** Every cast of text to an array reads it, and fails for other text. Quoted text that begins with a brace is cast so where `||` joins it to an array.
