# Shared subscribers give two messages one time

Found by an independent tester of the fixes.

**How it showed.** Subscribers that share a topic give some messages without a time the same nanosecond, so one overwrites the other in silence.

**Cause, as the tester read it.** src/client/subscribe/message.rs, `Stamp::next`, keeps times apart only within one process. In a burst each subscriber takes a message every few microseconds, so two of them now and then read the same nanosecond.

**Attempts.** None yet.

**Test.** `tests/bugs/inlets/bug_shared_subscribers_give_two_messages_one_time.py`.
