# The JSON of a join had one key twice

Script: `tests/bugs/clients/bug_json_repeats_keys_of_join.py`. Found by an independent test of clients and formats, before it was fixed in
this round.

**How it showed.** `{"kw":1.0,"kw":2.0}`, of which parsers keep one.

**Cause.** Result columns lose their tables' names.

**Fix.** In JSON and Parquet the second is `kw:1`, as in a subquery. A refusal would have broken every `SELECT *` over a join. `lp` refuses,
since another name would be another field.

**Tests.** The script.
