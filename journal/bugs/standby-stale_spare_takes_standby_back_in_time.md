# A stale spare took a standby back in time

- **Found by** an independent tester of the fixes.
- **How it showed:** in a roll, a lost head came back with an old cut.
- **Cause:** a leader of 0.8.0 keeps no spare.
- **Fix:** while that release has a seat, the other nodes keep it at each change that they see. It can so be a quarter of a second old. One from a time when only 0.8.0 ran can still be older.
- **Cost:** a get and a put for each such change.
- **Test:** `tests/bugs/standby/bug_stale_spare_takes_standby_back_in_time.py`.
