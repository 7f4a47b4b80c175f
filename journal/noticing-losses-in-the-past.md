# Noticing losses in the past

In 0.8.0 what was not seen counted as fine: a lost slot read as expired, and a lost version of a manifest as one that never was.

## A slot that cannot be packed

| Option | Outcome |
|---|---|
| Write the reel from memory | The writer does so already. After a crash only owners have the rows, and not as they were logged |
| Keep its place in the stream | Tried, since it needs no new format. An independent tester showed four costs: a standby stops, backups lack an object, the slots that repeat its index keep erased rows, and a new writer packs those again. Keeping it for six minutes only shortened them |
| Record the gap in a table of contents | 0.8.0 could not read the record, and would fail every database's feed there |
| **Record it under a key of its own, and trim** | Chosen. 0.8.0 passes the key over, and a lowering deletes it with its folder |

The gap names the databases that may have had rows in the slot, by its own head or by those that repeat its index, so others' feeds and restores pass it. It was wrongly thought that
putting the slot back could then not help. The writer watches the key, and packs what appears there without the rows that have been erased since.

## A lost version

Counters cannot show the gap, since claims keep no version. A witness for every version would add a put to each flush. But the next version is as good, or has a
stamp that gives it away, unless parts were only unlisted. So only that edit leaves a witness. It is an empty list of parts and no new kind of key, so the janitor and the lowering
of 0.8.0 clear it.

## `verify`

Reading every kept manifest would take thousands of gets for each shard, so it goes by the markers. A damaged segment that a repair has given up stays in the bucket, and
the next sweep marks it. It would then be reported a second time, so damage counts only where a merge made the marker, which then has a size.

## An old copy of a manifest

A note of each manifest's counter in the catalog would last for good, but a repair by 0.8.0 starts the counter anew and would leave the note to condemn its work.
The kept versions need no new record. A manifest is old if it *equals* one of them that has a successor, which a rebuilt one does not. The price is that this lasts only for the undo window.
