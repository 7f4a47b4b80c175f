# A token could be named `(operator)`

Script: `tests/bugs/access/bug_token_named_as_the_operator.py`. Found by independent test of tokens and tenants, before this round's fixes.

**How it showed.** The audit trail showed its deeds as those of the nodes' own token.

**Cause.** Nothing reserved the name.

**Fix.** Creating a token of that name gets 400.

**Cost.** None. A token that already has the name keeps it.

**Tests.** The script.
