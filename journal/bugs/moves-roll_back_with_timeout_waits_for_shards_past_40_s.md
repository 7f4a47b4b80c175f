# Roll back with a timeout waits for shards past 40 s

Found by an independent tester of the fixes.

**How it showed.** A shard could not come home, and `upgrade roll --to 0.9.0 --timeout 10m` had restarted no node after 90 s. Without `--timeout` it went on after 40 s, as the manual says.

**Cause, as the tester read it.** `Driver::are_shards_home` in src/upgrade/roll/mod.rs goes on after `patience.start`, which `--timeout` sets to its whole value. The wait begins anew at each step.

**Fix.** A roll back waits for 40 s, or for `--timeout` if that is less. It costs nothing.

**Test.** `tests/bugs/moves/bug_roll_back_with_timeout_waits_for_shards_past_40_s.py`.
