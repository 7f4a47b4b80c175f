# A write outlives its closed TLS session

Script: `tests/bugs/history/bug_write_outlives_closed_tls_session.py`. Found by a tester of the write endpoints, by letting an asyncio client give up under TLS.

The write was saved over a value that had been acknowledged since. asyncio closes with `close_notify`, and keeps the socket until the node replies. `Connection::is_abandoned` and `hung_up` act only once TCP has ended too.

## Fix

The end of TLS holds the request still, and ends it unless the close of TCP follows at once and the probe is acknowledged.

## Tests

The script.
