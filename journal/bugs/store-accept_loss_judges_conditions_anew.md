# --accept-loss judged conditions anew

Script: `tests/bugs/store/bug_accept_loss_judges_conditions_anew.py`. Found by an independent test of the blob store, before this round's fixes.

**How it showed.** The first record of two keys was damaged on all three disks. After `--accept-loss`, 20 acknowledged puts with `If-Match` were
undone, and a put that had got 412 took effect.

**Cause.** A record held its condition and not its outcome, so the entries after a gap were judged against another state.

**Fix.** The leader judges the condition when it logs the put, against its state and the entries that are still pending. An entry commits only
behind exactly those. It logs no condition if the put wins, and otherwise an `If-Match` that no object meets, which gives the same 412 or 404
(`state/conditions.rs`). The first plan was a new record under a new store level, and the bug was nearly left open for that. This form is one that
every release applies.

**Cost.** A conditional put looks through the pending entries, and applies them to a copy of the state if one names its key. This was not measured.

**Limits.** Records that an older leader logged hold no outcome, and nothing can bring it back. They stop mattering at the next checkpoint. A lost
record of a move's step can still change which puts a group turns away.

**Tests.** The script, and the seeded unit test in `state/conditions.rs`, which compares settled puts with plain ones.
