# A rejoin failed after many renames

- **Found by** an independent tester of the fixes, a model.
- **How it showed:** its URL was too long. It was never released.
- **Cause:** the cursor carried all renames.
- **Fix:** it carries none if they take over 2 KiB.
- **Cost:** beyond that, a rename that the primary repeats [is applied twice](standby-rejoin_applies_repeated_renames_twice.md) from the second page on, as in 0.8.0. A point that is displaced is still kept.
- **Test:** `tests/bugs/standby/bug_rejoin_fails_after_many_renames.py`.
