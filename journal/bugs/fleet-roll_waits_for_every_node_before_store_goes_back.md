
**Fix.** Nothing is saved after a restart that has failed, or before a process that is not ready goes back. No release had this bug.

**Test.** `tests/bugs/fleet/bug_roll_waits_for_every_node_before_store_goes_back.py`.
