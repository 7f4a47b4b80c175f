# Stalled consumers keep others from large rows

Script: `tests/bugs/strain/bug_stalled_consumers_keep_others_from_large_rows.py`. Admitted by the author of [the fix that causes it](../bugs/strain-slow_consumers_of_a_large_row_pass_memory.md).

**How it shows.** Once three consumers have stopped reading a row of megabytes, others at that node get 503 at such a row until those connections end, which can take 15 minutes. No row is skipped, and other nodes serve it.

**Cause.** An answer keeps its room until it is sent. Without that, each stalled consumer took the node further past its memory, which was worse.

**Fix.** While another request waits for that room, a connection whose answer holds some, and on which nothing has been sent for 10 s, is closed (`crates/server/src/routes/stall.rs`). It goes by the bytes sent and not by a blocked socket, since
a client of HTTP/2 or Flight stalls without blocking it.

**Cost.** That consumer must ask again with its cursor. The kernel takes more only in steps of up to a megabyte, so one that reads less than about 100 KB a second can pass for stalled.

**Test.** The script, over HTTP/1. No test stalls a consumer over Flight.
