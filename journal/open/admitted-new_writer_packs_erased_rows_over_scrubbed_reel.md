# A new writer packs erased rows over a scrubbed reel

- **Found by** an independent tester of backups and repairs. 0.8.0 does not have it.
- **It shows** as a row that was deleted with `--now` in its reel again, after a restart beside a lost slot. A repair leaves it there.
- **Cause.** The floor stands at the lost slot, so a new writer packs the later slots again, under the same key. The scrub has seen that key already.
