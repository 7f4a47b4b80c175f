# A revoked token went on deleting and dropping

Script: `tests/bugs/access/bug_revoked_token_keeps_erasing.py`. Found by independent test of tokens and tenants, before this round's fixes.

**How it showed.** `DELETE ...; DROP DATABASE other` erased for 12 s after its token was revoked.

**Cause.** Each series was a commit of its own, and neither those nor later statements looked at the token again.

**Fix.** A `DELETE` had become one commit with the fix of `erasing/refused_delete_erases_part`. Now each commit, and each statement that manages, confirms the token as well. See [access-revoked_operator_makes_token](access-revoked_operator_makes_token.md).

**Cost.** As there.

**Tests.** The script.
