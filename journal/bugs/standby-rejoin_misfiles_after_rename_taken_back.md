# A rejoin misfiled a point after a rename that was taken back

- **Found by** an independent tester of the fixes, a model.
- **How it showed:** it stayed under the name that the primary had renamed. It was never released.
- **Cause:** a rename counted though the field had its name back.
- **Fix:** such renames cancel out.
- **Cost:** none.
- **Test:** `tests/bugs/standby/bug_rejoin_misfiles_after_rename_taken_back.py`.
