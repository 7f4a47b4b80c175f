# A replacement takes its store for one that was founded by mistake

- **Found by** an independent tester of the store. 0.8.0 does not have it.
- **It shows** while a further ring of an earlier store at the same addresses runs. The replacement has 503 on `/ready`, and asks for the older disks.
- **Cause.** `note_stranger` goes by `began_blank`, which also holds for a run that has only joined.
