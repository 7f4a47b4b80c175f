# `drop --now` of an earlier drop left the grants

Script: `tests/bugs/access/bug_final_drop_keeps_tokens.py`. Found by an independent test of access and tenants, before this round's fixes.

**How it showed.** After a drop with `--keep-tokens`, a final one without it left the token its grant, and did not say so.

**Cause.** That path only destroyed what was hidden.

**Fix.** See [the design](access-next_tenant_inherits.md). It takes the grants first, then destroys the hidden database and policies, and lists the
tokens.

**Tests.** The script.
