# Unread bytes hide a client's close

Script: `tests/bugs/history/bug_unread_bytes_hide_closed_client.py`. Found by a tester of the write endpoints, by closing a client while its write waited for a new column.

The write was saved over a value that had been acknowledged since. Its client had sent a line break after the body, and `poll_end` reports no close while any byte is unread.

## Fix

While bytes are unread, the kernel is asked every 20 ms whether the client has closed.

## Tests

The script.
