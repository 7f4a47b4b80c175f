# A restore lacks the rows of a last slot that was put back

- **Found by** an independent tester of the past and the feed. 0.8.0 answers 409.
- **It shows** in a restore to a time between a writer's death and its restart. It gets 409 while the slot is lost. Once the gap is filled it succeeds, without that slot's acknowledged rows.
- **Cause.** The successor could not note the date of the lost last slot, and filling the gap notes none. So the restore goes by the last cut before it.
