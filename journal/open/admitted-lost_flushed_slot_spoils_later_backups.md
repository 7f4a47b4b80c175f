# A lost slot whose rows are flushed spoils later backups for `restore --db`

- **Found by** an independent tester of backups and repairs. 0.8.0 does not have it.
- **It shows** as a restore of another database that waits for minutes, and fails with "its owner has not caught up with its stream". `--accept-loss` does not help.
- **Cause.** The slot keeps its place, so each backup has it as a gap. The restore's sandbox answers a get of a gap as a refusal, and not as a missing key.
