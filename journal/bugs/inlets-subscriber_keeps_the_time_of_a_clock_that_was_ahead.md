# Subscriber keeps the time of a clock that was ahead

Found by an independent tester of 0.9.0.

**How it showed.** Once the subscriber's clock has been ahead for one message, all later messages without a time are saved at that wrong moment, nanoseconds apart.

**Cause.** src/client/subscribe/json.rs, `Json::row`, takes `message.arrived.max(self.last_stamp + 1)`, however far back `arrived` is. `Rewriter::set_time` in src/client/write/rewrite.rs likewise never goes back.

**Fix.** A clock that is over a second behind its last reading has been set back, and counts. One type decides that for lines, JSON, the table of rejects and `windlass write`.

**Cost.** After such a step, a later reading has an earlier time than the wrong one before it.

**Test.** `tests/bugs/inlets/bug_subscriber_keeps_the_time_of_a_clock_that_was_ahead.py`.
