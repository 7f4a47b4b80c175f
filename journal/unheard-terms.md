# Writes to a node that has not heard of a new retention

**Problem.** A receiver judges lines by the catalog that it has. News reaches it a moment after the operator has had the answer, or seconds after if a push is
lost. In between, an expired line got 204 and was never shown, and a write that named no policy went to `autogen` although the default had been set.

| Option | Verdict |
|---|---|
| Read the log's tail before each write | One more round trip to the store for every write, 15 ms on S3 |
| Judge again after the writer's answer, which names its catalog | The rows are saved by then, and would show if the shortening were undone. A 400 must leave nothing behind |
| Count these changes among those that invalidate a database | That field is in checkpoints and digests, so it needs a new record and would not work during an upgrade |
| **Keep in memory the last entry that may have changed the terms** | Chosen |

The writer reads the tail anyway, and refuses a batch that is stamped below that entry. No checkpoint holds the value: a node that loads one takes the
checkpoint's own sequence, which is too high at worst, and costs a receiver that is behind one resend.

Two cases have no such writer, and there the receiver reads the tail, but only if a line is over a second old or the write names no policy. One is a saver of
an earlier release. The other is a request that adds columns, which it does before it reaches any writer, and after which its lines can no longer be refused.
