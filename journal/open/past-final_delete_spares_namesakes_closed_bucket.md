# A final delete spares the raw rows of a closed bucket in a dropped database

- **Found by** an independent tester of the core. 0.8.0 has it too.
- **It shows** when the delete cuts a bucket that a rollup of a dropped namesake has closed. It answers that it is final, and a restore to before the expiry shows the row.
- **Cause.** `within_whole_buckets` narrows the echo too, though the past still has the raw rows.
