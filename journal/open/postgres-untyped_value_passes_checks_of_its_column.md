# A value without a type passes the checks of its column

Script: `tests/bugs/postgres/bug_untyped_value_passes_checks_of_its_column.py`. Found by a tester of clients and SQL, by trying siblings of a fixed bug.

**How it showed.** A bound 9007199254740993 was rounded into a float column, and a text with two dates was saved as the first. As literals both are refused.

**Cause.** `from_text` in `crates/postgres/src/params/decode.rs` converts the text before the statement can check it.
