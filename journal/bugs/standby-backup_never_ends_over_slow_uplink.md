# A backup never ended over a slow uplink

- **Found by** an independent tester, a model.
- **How it showed:** at 10 Mbit/s its sixteen puts were given up as stalled, in every run. So it is on 0.8.0.
- **Cause:** a connection's buffers hold more than a sixteenth of such a link carries in the time allowed.
- **Fix:** after a large put has got no answer, a backup or a restore sends those one at a time.
- **Cost:** each such run first waits for that failure, and an outage is reported 20 s later. A node's puts to its segment store are as they were.
- **Test:** `tests/bugs/standby/bug_backup_never_ends_over_slow_uplink.py`.
