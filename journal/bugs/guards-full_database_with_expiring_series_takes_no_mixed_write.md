# Full database with expiring series takes no mixed write

- **Found by** an independent tester of the fixes. 0.9.0 does not have it.
- **How it showed:** in a large database at its limit of series, of which some expire, requests with one new series kept getting 503, with their sound rows.
- **Cause:** a book lasted only as long as its shortest series. A refusal then needed a census that began after the request was sent, and none ended in time.
- **Fix:** a census notes when each series ends that has under five minutes left. If it took over a second, the book lets each go at that time, and so stays current. A write of such a series claims it like a new one, and reports whether it lasts longer. A node asks a keeper about every series that could be one of those. A nearly full book is counted anew before it runs out. A quick census is waited for as before.
- **Not taken:** refusing by the series that are sure to last. That mends the script, but not a database which is exactly at its limit. Refusing by a census of some seconds ago gives 400 while places are free.
- **Cost:** about 60 bytes for each ending series, of which a book notes 524,288 at most. Under a retention of less than 25 minutes, more writes ask a keeper. A slow census can miss the write that renews a series in its last minutes, whose place is then given away, so the limit is passed by that one. It is never refused. A keeper whose fellow is silent or runs 0.9.0 still needs a census for a refusal.
- **Tests:** `tests/bugs/guards/bug_full_database_with_expiring_series_takes_no_mixed_write.py`, and the model in `crates/limits/src/series/ledger/tests.rs`, which now has slow censuses.
