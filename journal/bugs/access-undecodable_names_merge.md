# Names that are not UTF-8 were merged

Script: `tests/bugs/access/bug_undecodable_names_merge.py`. Found by an independent test of access and tenants, before this round's fixes.

**How it showed.** Writes to `m%FChle` and `m%F6hle` got 204 and overwrote each other in one database.

**Cause.** The form decoder replaces bytes that are not UTF-8 with U+FFFD.

**Fix.** A URL's parameters and a form get 400 unless they decode to UTF-8. Refusing U+FFFD in names instead would have missed values in statements,
and locked out databases that have it already. It costs one more pass over the parameters.

**Tests.** The script.
