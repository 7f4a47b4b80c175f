# A takeover without the replay of old WALs

**Problem.** No release since 0.7.0 writes an owner's WAL, yet every tenure had a third buffer for one, a phase, and a first flush with its own timing. The design review
wanted the replay in an offline migration. But 0.8.1 flushes replayed rows only about 10 s after a takeover. A cluster that it has raised and that then crashes is at level 94 and
still lists such WALs, and so is any backup of it.

| Option | Verdict |
|---|---|
| Replay only under `serve --migrate` | Loses those rows. `bug_roll_loses_rows_of_an_old_wal.py` makes that state with the true 0.8.1, and fails to set up unless 0.9.0 finds rows to replay |
| Refuse the raise until no manifest lists a WAL | It needs a record and a read of every manifest. 0.9.0 must still serve such shards at level 94, and a repair can put such a manifest back later |
| **One step between the claim and the serving, for a manifest that lists WALs** | Built, as `shard/src/migrate`. It needs no level. The manifest that it leaves is one that 0.8.1 would leave |

The step keeps its own memtable and ends with its rows in segments. It costs such a shard one flush before its first answer, and so needs room in the store. 0.8.1 could answer from memory.

A safety rule fell away. An owner had to read the catalog's tail after its replay, since a successor might have flushed and let the WAL be deleted under it. Now the replay ends in a
compare-and-set, which that successor's claim makes fail. The test of that race stays, and is no longer listed as the witness of a rule. The read of the tail stays too, so that the
catalog is as new as the segments.

**A wrong guess.** Shards wait for one another's claims so as to read a WAL once: 30 ms for a short one, 300 ms for a long one. I took the two for needless, and used 300 ms. That
delays the switch to a stream, which writes wait for, and five tests said so. Both are back.
