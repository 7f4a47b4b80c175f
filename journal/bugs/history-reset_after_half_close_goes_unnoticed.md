# A reset after a half-close goes unnoticed

Script: `tests/bugs/history/bug_reset_after_half_close_goes_unnoticed.py`. Found by a tester of the write endpoints, by closing a client while its write waited for a new column.

The write was saved after its connection had been reset, over a value that had been acknowledged since. `Connection::hung_up` probes a half-closed client once, and never looks again if it was still reading.

## Fix

A half-closed connection is looked at every 20 ms for a reset.

## Tests

The script.
