# `INSERT … SELECT` makes a string field a tag

Script: `tests/bugs/reports/bug_insert_makes_string_field_a_tag.py`. Found by a tester of the clients, by reading how the origin of text is traced.

A second run after a correction left two rows. The trace stops at a NULL and at a subquery, and follows `DISTINCT ON` by name.
