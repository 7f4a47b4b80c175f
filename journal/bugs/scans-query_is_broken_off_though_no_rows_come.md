# A query was broken off though no rows came

- **Found by** the release check, in `influxql/slimit_holds_every_series` (4 runs of 4 on a crowded machine) and the set-up of `strain/median_by_several_tags_crawls` (1 of 4).
- **How it showed.** A query just after a bulk load got 503, "its owner no longer knows the scan". The node logged that writes needed the memory, and nobody was writing.
- **Cause.** A scan is broken off if flushed memtables that scans still read take a third of the memory for unflushed rows for a second. A flush for want of memory begins at half, so any scan that outlasted one by a second met that rule.
- **Fix.** The rule also asks that this memory has grown since the flush, or that the database has no room. A threshold on the memory in use was considered: about three quarters were taken here, so it would have had to be so high that writes wait first.
- **Cost.** None under any writes, where the rule is as before. So even a trickle of rows still breaks such a query off, and so does a load that ends with that memory full.
- **Test.** `an_unread_scan_keeps_a_flushed_memtable_only_while_writes_can_spare_the_memory`. It demanded the break without any write. It now demands it with one, and with no room left, and forbids it otherwise.
