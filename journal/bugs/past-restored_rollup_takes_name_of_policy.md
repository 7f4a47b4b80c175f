# A restored rollup took a policy's name

Found by the author of another fix, by reading. `tests/bugs/past/bug_restored_rollup_takes_name_of_policy.py` shows it.

**How it showed.** The restore succeeded, and one name meant a rollup and a policy.

**Cause.** A copy's rollups were written without a look at their names.

**Fix.** The restore gets 409, as an undrop does.

**Tests.** The script, with and without `--control`.
