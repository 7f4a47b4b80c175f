# `INSERT … SELECT` makes a tag a field

Found by an independent test of the analyst's jobs. A statement counted three rows and kept one.

**Cause.** A new column's kind went by its name: any table of the query that had a string field of that name made it a field.

**Fix.** `sql/src/general/origins.rs` follows each column down the plan. A group's key is always a tag. The query is planned once more for this.

**Test.** `tests/bugs/sql/bug_insert_makes_tag_a_field.py`.
