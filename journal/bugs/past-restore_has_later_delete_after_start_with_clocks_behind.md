# A restore had later changes, after a start with the clocks behind

Found by an independent tester of the past. `tests/bugs/past/bug_restore_has_later_delete_after_start_with_clocks_behind.py` shows it.

**How it showed.** Once the clocks were mended, a restore had a delete from 5 s after its time.

**Cause.** Cuts were dated by counting on from the last recorded time, which leaves the stop out.

**Fix.** A restore gets 409 if its cut, and the first one of the same coordinator, are dated over 10 s ahead of both their author's clock and the store's.
That also refuses the cuts of a coordinator that took over during the doubt without any stop.

**Tests.** The script, with and without `--control`.
