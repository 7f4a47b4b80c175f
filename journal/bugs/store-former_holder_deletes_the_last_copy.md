# A retired process deleted the last intact copy

Script: `tests/bugs/store/bug_former_holder_deletes_the_last_copy.py`. Found by an independent test of the blob store, before this round's fixes.

**How it showed.** An object was damaged on both staying replicas, and the process that was being retired was away for 5 s. The object was lost.

**Cause.** A former holder that did not answer counted as one without a copy, and after a restart it never opened its files. The newcomer gave
the chunk up and was "caught up", which ended the change.

**Fix.** Silence of the former holder means "unreachable", and it reopens its replica: see [the first seat bug](store-seat_passes_with_a_member_far_behind.md).
It never hears that its last entries are committed, so a read that finds no chunk now also asks for the body of the log entry. That also
serves a replica that has just restarted. A chunk is pieced together from blocks even while one source is down.

**Cost.** While a body is intact nowhere else and the former holder is down, the retirement does not end, and a get has 503. Deleting the
object, or starting an empty process with that index, ends it. The script is the test.
