# A test of rows that are trimmed without reels

Script: `tests/bugs/rolling/bug_rows_without_reels_are_missed_by_a_later_reader.py`. Written by an independent tester of that change. It found no loss or leak.

It did find that a cursor of a minute ago gets 410 once nodes restart with a long undo window in place of none, with or without that change. By reading, the janitor then goes by the
horizon alone, which is recent. Nothing is skipped. That is not fixed.
