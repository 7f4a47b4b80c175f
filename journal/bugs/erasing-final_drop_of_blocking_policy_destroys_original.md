# A final drop that was to clear a name destroyed the original

Found by a tester of [the fix that brought it](erasing-final_drop_spares_database_beside_new_policy.md). `tests/bugs/erasing/bug_final_drop_of_blocking_policy_destroys_original.py` shows it.

**How it showed.** An agent's new `s/rp` blocked the undrop of `s`. `database drop s --now` destroyed both. No release had it.

**Cause.** The order has two meanings there, and one of them was taken.

**Fix.** It gets 409, which names the policy to drop first. Sparing the original would be a leak under the other meaning.

**Tests.** The script.
