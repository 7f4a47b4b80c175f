# After the upgrade, one cut bucket refuses a whole restore

- **Found by** an independent tester of the past. 0.8.0 restores the raw rows, and silently lacks the bucket.
- **It shows** for one undo window, if 0.8.0 scrubbed a bucket that a delete had cut and a final retention had emptied.
- **Cause.** Release 0.8.0 makes no extracts, and `add_cut_buckets` has nothing to fall back on.
