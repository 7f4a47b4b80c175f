# A full store ends an undelete half done

- **Admitted** in `docs/past.md`. It has no script, and nothing was built: this is an argument from the code, not a failed attempt.
- **It shows** when the store has under 16 MiB left during an undelete of a table with several shards. Those that have finished keep their rows, the command says so, and the delete cannot be taken back again.
- **Cause.** Two promises meet: the past is gone before a write is refused, and an undelete finishes. `Janitor::shorten` then moves the horizon past the graft. An owner that cannot keep a manifest's version restarts the past too.

| Way | What speaks against it |
|---|---|
| Spare the graft, as a promotion does | It cannot write to a full store, so it stays pending. Every purge of that database begins with its grafts, so no delete there could free the room that it waits for |
| Reserve room first | The store has no reservations, and S3 tells no room. A check at the start does not stop other writes from filling it |
| Show an undelete in one entry | Nothing would be half done, but more rows would be lost: none would be back, and the past would be gone all the same |
| List the past's segments beneath the table's, as a restore does | It needs no room. But they have rows that other deletes took, which are retired, so a part would need deletions of its own. That is a new form of manifest |

The last is the only one that keeps both promises.
