# `INSERT … VALUES` respells text beside a number

Found by an independent test of the analyst's jobs. The tags `'007'` and `7` both became `7.0` beside `1.5`, and one row was lost.

**Cause.** The planner gives the cells of a column one type before the table's is applied.

**Fix.** Each cell becomes text by itself, and is read as its column's type (`statements/src/values.rs`). A list of plain literals already went that way. It costs a cast for each computed cell.

**Test.** `tests/bugs/sql/bug_insert_respells_text_beside_number.py`.
