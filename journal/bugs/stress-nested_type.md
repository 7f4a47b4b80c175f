# A deeply nested type aborted the node

Script: `tests/bugs/stress/bug_nested_type.py`. Found by an independent test of crashes, hangs and memory, before this round's fixes.

**How it showed.** `INT[][]…` with 1,900 pairs as Parquet, and `arrow_cast` to 10,000 or 150,000 nested lists, each overflowed a stack.

**Cause.** Nothing bounded the depth of a type. Arrow parses and walks types by recursion, and the encoders run on threads with small
stacks.

**Fix.** The text of `arrow_cast`'s type is checked before Arrow sees it. Then every column of every step of the plan is checked, which also
catches types that a chain of WITH queries builds: 50 levels, and 100,000 parts in one step. It costs one pass over the plan's columns.

**Tests.** The script, and `oversized_queries_are_refused_by_name` in `crates/sql/tests/sql/limits.rs`.
