# A final delete spared raw rows in a namesake's closed bucket

Found by an independent tester of the core. `tests/bugs/past/bug_final_delete_spares_namesakes_closed_bucket.py` shows it.

**How it showed.** A restore of the dropped database showed them. 0.8.0 has it too.

**Cause.** The repeated delete is narrowed to whole buckets, and so was its record for the past.

**Fix.** What it leaves out is recorded as *fringes*, which the scrub and a restore apply to raw rows only. Applied to figures, they would void the rest of the bucket.

**Cost.** The closed bucket's figures still count those rows, since they cannot be divided.

**Tests.** The script.
