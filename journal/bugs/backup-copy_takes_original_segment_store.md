# A restored copy took the original's segment store

Found by an independent test of backups, before this round's fixes. `tests/bugs/backup/bug_copy_takes_original_segment_store.py` shows it.

**How it showed.** `repair` paired a copy that had lost its pairing with the original's segment store, and a drop in the copy destroyed the original's
rows.

**Cause.** Any mark with the cluster's ID was taken, and a copy has the same ID.

**Fix.** Choosing a segment store leaves a copy of its mark in the main bucket, and a lost pairing is written again only for a store that matches. It
has the key `segment-store`, which backups of 0.5.0 leave out too, and another magic, so that the main bucket never passes for a segment store.

**Cost.** One more object.

**Tests.** The script, with and without `--control`.

**Still open.** A two-tier copy that 0.5.0 restored has no such object.
