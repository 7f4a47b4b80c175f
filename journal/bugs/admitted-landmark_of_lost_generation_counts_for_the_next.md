# The landmark of a lost generation counted for the next of its number

- **Found by** an independent tester, a model.
- **How it showed:** after 0.8.0 had given up a lost end of the log, nodes sealed past slots that they never wrote, and queries failed. It was never released.
- **Cause:** a landmark knew its generation by the number alone, which is then given out again.
- **Fix:** it holds the hash of an entry by which its generation had been opened, and is void if the log has another entry there.
- **Cost:** a read of that entry, in `verify`, and in a seal only if the landmark names a slot that the listing lacks.
- **Test:** `tests/bugs/admitted/bug_landmark_of_lost_generation_counts_for_the_next.py`.
