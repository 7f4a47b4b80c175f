# A revoked token read at a superseded site

Script: `tests/bugs/rights/bug_revoked_token_reads_superseded_site.py`. Found by an independent tester of rights.

**How it showed.** A token that the new primary had revoked worked at the old site until `rejoin`.

**Cause.** That site trusted its own catalog, which can learn of no revocation.

**Fix.** See [the design](../permits.md). It answers all but the nodes' own token with 503.

**Tests.** The script.
