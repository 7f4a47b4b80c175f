# The simulated store's bulk deletes never ended

Four of 1,200 seeds from 95100000000 ended with "the level is never lowered", and one more ran on for 20 minutes.

The simulated store said that it deletes in bulk, but made one request after another, each with its delay. At 50 ms each, 200 reels outlasted the patience for one request, and every try began
at the first key again. With two tiers the main bucket comes first, where those keys had never been, so no try left less to do. A real store answers such a request at once.

It now says that it has no bulk delete, as a store without that call does, so sixteen keys go at a time and each has its own patience. Each key meets the same faults as before, and no limit has changed.
