# Shared subscribers give two messages one time

Found by an independent tester of the fixes.

**How it showed.** Subscribers that share a topic give some messages without a time the same nanosecond, so one overwrites the other in silence.

**Cause.** src/client/subscribe/message.rs, `Stamp::next`, keeps times apart only within one process. In a burst each subscriber takes a message every few microseconds, so two of them now and then read the same nanosecond.

**Fix.** A subscriber that shares takes only one nanosecond in 997, chosen by its client ID. IDs that differ only in a number at their end, or in their last letter, never have the same. The guide asks for such IDs.

**Not chosen.** A tag with the client's ID is exact, but would split each device's series, and so change `increase` and the latest row of every shared table.

**Cost.** Of two IDs with nothing in common, one pair in 997 still shares its times, and then collides more often than before. On average such pairs lose no more than they did.

**Test.** `tests/bugs/inlets/bug_shared_subscribers_give_two_messages_one_time.py`.
