# The request's `rp` narrowed an erasure

Script: `tests/bugs/erasing/bug_delete_follows_rp_parameter.py`. Found by an independent test of erasing and retention, before this round's fixes.

**How it showed.** With `rp=autogen`, three statements reported success and left the rows of the other policy.

**Cause.** The request's `rp` was filled in before the statement was asked whether it names a policy.

**Fix.** Only a policy in the statement narrows `SHOW` and the statements that erase, as the manual says. An `rp` that means a rollup still does, so
such a delete stays refused. A program that relied on `rp` to narrow a delete now erases more, and must name the policy in `FROM`.

**Tests.** The script.
