# `system.queries` showed the text of queries on other databases

Script: `tests/bugs/access/bug_query_text_shown_to_others.py`. Found by independent test of tokens and tenants, before this round's fixes.

**How it showed.** A token for `plant` read the texts of InfluxQL queries with `db=plant` that read `plant/private` and `billing`.

**Cause.** A query was filed under the text of its `db`.

**Fix.** It is listed under the IDs of the databases that it has opened, and only to its own token and to those who may read all that it has opened or names.

What it has opened is not enough. The listed text is that of the whole request, whose later statements have opened nothing yet. So the names in all of its statements count too.

**Cost.** An InfluxQL query that names a rollup, or the policy `default`, is hidden from other scoped tokens unless they have a grant on that very name. One that goes through a default policy counts in the usage of both the database and the policy.

**Tests.** The script.

Two tests of `system.queries` in `crates/sql/tests` failed at first, since their stand-in's catalog held no database to have an ID. It now holds one. Their assertions are as they were.
