# The name of a fraction spoiled a division of integers

Script: `tests/bugs/postgres/bug_name_of_a_fraction_spoils_integer_division.py`. Found by an independent tester of these fixes.

**How it showed.** `h::int / $1` kept its fraction.

**Cause.** An unreleased fix went by bare names, for the whole statement.

**Fix.** Each name is looked up in the tables of its own `SELECT`.
