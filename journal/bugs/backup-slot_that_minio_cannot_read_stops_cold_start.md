# A slot that MinIO could not read stopped a cold start

Script: `tests/bugs/backup/bug_slot_that_minio_cannot_read_stops_cold_start.py`, which is also its test. Found by an independent test of the
fixes to the log and the write path. It was a regression of [two](known-last_entry_lost_unnoticed.md) [fixes](writes-seal_trusts_listing.md),
and was never released.

**How it showed.** One bit of a stream's last slot had flipped on MinIO's disk. All its rows were flushed, yet no node joined.

**Cause.** The new checks before a cold start and before a seal read slots that nobody needs. They allowed for wrong bytes, but
MinIO answers with an error, and they took that for an outage.

**Fix.** If a get fails for 0.5 s, the slot is listed again. An outage fails that too, and the step is retried as before. Otherwise the cold
start tries once more and then asks the slot before, and the seal takes two listings as proof that the slot exists. The script's variant
with the last slot but one was run once, and holds.

**Cost.** About a second at such a start. If the catalog's last entry is lost too, and only the unreadable slot names it, that goes
unnoticed, as it does when the slot has wrong bytes.
