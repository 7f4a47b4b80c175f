# A full disk keeps a dropped table beside another

- **Found by** an independent tester of the operator's tools. 0.8.0 frees nothing either.
- **How it showed:** on a full store, `table drop --now` freed nothing if another table shared its segment, so every write stayed refused.
- **Cause:** what is left of the segment needs a new key, and a full store cannot tell that put from one which frees nothing.
- **Fix:** when a rewrite is refused, the owner first frees what needs none. If the rewrite leaves at most three quarters of its inputs, it then holds the key with one byte. Every release's store takes a put of up to 256 KiB that replaces a key. This one's also takes up to an eighth of `--min-free` in place of a tiny object, while each disk keeps half of that. A segment that still finds no room is tried after the others next time.
- **Attempt that failed:** trying the reserve at once. Writes then came back after 52 and 55 s in place of 29, where the dropped table also had segments to itself.
- **Ways not taken:** a vital `shard/` would let flushes use up the room that manifests need. A mark under another key may be in another of the store's groups. A placeholder was first thought to spoil backups, but they go by an object's version and checksum, and no manifest lists it.
- **Cost:** a refused rewrite is computed twice. A crash can leave a stray of one byte. A cluster with a segment store does not do this, since the placeholder would hide the segment.
- **Test:** `tests/bugs/recovery/bug_full_disk_keeps_dropped_table_beside_another.py`.
