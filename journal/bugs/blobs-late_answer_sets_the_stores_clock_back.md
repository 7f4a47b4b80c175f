# Late answer sets the stores clock back

Found by an independent tester of 0.9.0.

**How it showed.** A node that reads the store's clock just as the store stalls takes that clock to be behind, so a restore has the writes and deletes from after its time.

**Cause, as the tester read it.** `Clock::read_and_record` (crates/clock/src/lib.rs) gives `hear_store` the `Last-Modified` of its put as the store's time now, however long ago that put was stored. `rewrite` checks `PROMPT` only for the drift. Beyond 5 s `Sources::exact` prefers the store's clock to the node's, and dates cuts by it until the next reading, about 30 s later. Those cuts keep their false dates. A second put hides the mistake if the record is over 10 s old by then.

**Fix.** A reading of the store's clock is an interval, from the request to its answer. A wide one is taken once more, and within it the node's own clock is believed.

**Cost.** One more put after a slow one.

**Test.** `tests/bugs/blobs/bug_late_answer_sets_the_stores_clock_back.py`.
