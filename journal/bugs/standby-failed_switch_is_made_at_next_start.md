# A failed switch was made at the next start

- **Found by** an independent tester of the standby.
- **How it showed:** the primary began to refuse writes long after the command had failed.
- **Cause:** each new leader took up the order in the head.
- **Fix:** a leader ends an order that is older than itself or than two minutes. A hand-over that the primary has committed is still taken.
- **Cost:** a command must be given again if a restarted node comes to lead during it.
- **Test:** `tests/bugs/standby/bug_failed_switch_is_made_at_next_start.py`.
