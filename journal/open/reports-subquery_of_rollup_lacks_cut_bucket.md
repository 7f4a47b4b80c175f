# A subquery of a rollup lacks a cut bucket

Script: `tests/bugs/reports/bug_subquery_of_rollup_lacks_cut_bucket.py`. Found by a tester of the clients, by comparing an expired rollup with a copy of its raw rows.

The highest daily peak of a range was 5 where it is 900. The search for a chart passes through subqueries, conditions, sorts and limits.
