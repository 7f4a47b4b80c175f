# An `lp` export mixed up a tag and a field of one name

Script: `tests/bugs/clients/bug_lp_makes_field_a_tag.py`. Found by an independent test of clients and formats, before it was fixed in this
round.

**How it showed.** A copy had 3 of 4 rows.

**Cause.** The first table with the name decided for all.

**Fix.** Such an export is refused, with the advice to ask for the tables apart. A tag under an alias is still a field, as documented.

**Tests.** The script.
