# The final drop of a dropped field missed namesakes

Found by an independent tester of the past. `tests/bugs/past/bug_final_drop_of_dropped_field_misses_namesakes.py` shows it.

**How it showed.** After `field drop`, and the same with `--now`, a restore had the field.

**Cause.** The second only purged the dropped field.

**Fix.** It also drops those of that name or pattern from the namesakes. A single field with a `*` in its name is still only purged.

**Tests.** The script, with and without `--control`.
