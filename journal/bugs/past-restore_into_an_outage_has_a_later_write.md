# A restore into an outage of the store had a later write

Found by an independent tester. `tests/bugs/past/bug_restore_into_an_outage_has_a_later_write.py` shows it.

**How it showed.** A copy had a row that was sent 2.5 s after its time.

**Cause.** A cut is dated before its put, and holds every slot that is stamped before it lands.

**Fix.** Whoever has waited a second for a cut notes when it came. A restore to an earlier time gets 409 if the database has rows with the last stamp before that cut. The store's date of the entry alone cannot serve, since entries are packed and repaired.
But while there is one, it overrules a note by a member that only *heard* of the cut late. Without that, `bug_restore_into_a_cut_from_the_store_lacks_writes.py` was refused the very time that a refusal had offered.

Two admitted gaps of the older note, that a cut was *asked for* late, went with it. Past 4,096 notes, one stands for 4,096 entries, and restores into their lulls are refused if they lack rows. And a note that is
itself late no longer matters while the slot is stored, since the store's date of that shows the same.

**Cost.** A note for each cut that takes a second. It is missed if all who waited for that cut die before they see it.

**Tests.** The script, and `crates/shard/tests/shard/restores/dates.rs`.
