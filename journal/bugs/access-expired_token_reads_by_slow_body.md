# An expired token read new rows through a slow body

Script: `tests/bugs/access/bug_expired_token_reads_by_slow_body.py`. Found by independent test of tokens and tenants, before this round's fixes.

**How it showed.** A request whose head came before the expiry was answered 10 s after it, with a row written since.

**Cause.** Only the head's check looked at the expiry, and a short query slips between two sweeps.

**Fix.** Every check of a right looks at the expiry, so each statement of one `/query` does too. The engine has an error of its own for a token that has lapsed. It used to be a 403 that one route turned into 401 by its wording, and that InfluxQL took for "skip this policy". See [access-write_outlives_its_grant](access-write_outlives_its_grant.md).

**Cost.** None.

**Tests.** The script, and `a_request_whose_body_outlasts_its_rights_is_refused` in `tests/cluster/tokens.rs`.
