# A revoked operator's token still made a new one

Script: `tests/bugs/access/bug_revoked_operator_makes_token.py`. Found by independent test of tokens and tenants, before this round's fixes.

**How it showed.** Requests whose bodies came 10 s after a revocation or an expiry created an operator's token and deleted rows.

**Cause.** The token was checked once, before the body.

**Fix.** The two functions through which every route commits first read the tail and confirm the request's token. See [access-write_outlives_its_grant](access-write_outlives_its_grant.md).

A commit that has been sent when the revocation lands is still carried out. Refusing it would take a condition that the coordinator judges.

**Cost.** One more read of the tail for each commit of a token that the catalog knows. The nodes' own token pays nothing.

**Tests.** The script, and `a_request_whose_body_outlasts_its_rights_is_refused` in `tests/cluster/tokens.rs`.
