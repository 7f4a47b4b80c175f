# A waiting write goes on during its probe

Script: `tests/bugs/history/bug_waiting_write_goes_on_during_its_probe.py`. Found by a tester of the write endpoints, by closing a client while its write waited for a new column.

The write was saved over a value that had been acknowledged since. The node had seen the close, but its probe got no reset, and a request that has begun runs on until the probe ends.

## Fix

The request stands still during the probe, as for [other changes](reports-abandoned_change_runs_during_its_probe.md).

## Tests

The script.
