# Stalled consumers keep others from large rows

Script: `tests/bugs/strain/bug_stalled_consumers_keep_others_from_large_rows.py`. Admitted by the author of [the fix that causes it](../bugs/strain-slow_consumers_of_a_large_row_pass_memory.md).

**How it shows.** Once three consumers have stopped reading a row of megabytes, others at that node get 503 at such a row until those connections end, which can take 15 minutes. No row is skipped, and other nodes serve it.

**Cause.** An answer keeps its room until it is sent. Without that, each stalled consumer took the node further past its memory, which was worse.

**Attempts.** On paper only. The text lies in the connection's buffer, so only closing that frees it, and the feed has no hold on connections.
