# A test of rows that are trimmed without reels

Script: `tests/bugs/rolling/bug_rows_without_reels_are_missed_by_a_later_reader.py`. Written by an independent tester of that change. It found no loss or leak.

A cursor from before a lowering works until the roll back. Release 0.8.1 then answers it with 410, since it cannot apply the entries from the higher level.
