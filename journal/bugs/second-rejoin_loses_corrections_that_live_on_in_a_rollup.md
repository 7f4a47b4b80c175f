# Rejoin loses corrections that live on in a rollup

- **Found by** an independent tester of the fixes.
- **How it showed:** `rejoin` said that the old site had no rows that the primary lacks, and wiped a rollup's figures of corrected rows.
- **Cause:** it compared one `count(*)` over all the erased buckets. An overwrite or a further field changes no count, and rows that only the primary has offset those that it lacks.
- **Fix:** src/standby/figures.rs compares each bucket of each series and field that the old site has: the count, the first, last, least and greatest value with their times, the sum and the deviation. The last bucket is compared up to its seam. Any difference needs `--accept-loss`, and the refusal names a field and a time.
- **Not taken:** a record of the times that stranded writes have touched. The scrub takes those very rows out of the past, so it would need a new stored form.
- **Cost:** two queries for each 10,000 buckets and 16 fields. A bucket that the primary has changed since its promotion cannot be told from one that it lacks, and is refused too. A change that only swaps values within a bucket, and leaves all those figures equal, is not seen, though it can alter the bucket's area.
- **Tests:** `tests/bugs/second/bug_rejoin_loses_corrections_that_live_on_in_a_rollup.py`, and `bug_rejoin_judges_figures_of_a_rollup_by_their_number.py` beside it for seven kinds of write, with a control that must succeed.
