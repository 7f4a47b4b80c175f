# A final drop freed nothing on a full disk

Found by an independent tester of the operator's tools. `tests/bugs/recovery/bug_final_drop_frees_nothing_on_full_disk.py` shows it.

**How it showed.** After `table drop --now`, every write stayed refused.

**Cause.** A full store is to end the past, but it was known only by its status. A write channel's refusal has the code instead.

**Fix.** The code counts too.

**Tests.** The script, with and without `--control`.
