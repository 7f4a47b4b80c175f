# Overlapping topics lose messages after broker's restart

Found by an independent tester of the fixes.

**How it showed.** With `--topic` filters that overlap, the messages that a restarted mosquitto has kept for the subscriber are acknowledged and thrown away.

**Cause.** src/client/subscribe/filters.rs, `Filters::judge`, passes over every copy that does not name the first filter that matches, and trusts that another will come. Mosquitto does not store a session's version of MQTT. So until the client is back it queues one copy, as for 3.1.1, with the identifier of whichever subscription it meets first.

**Fix.** A copy is passed over [only once another has come](inlets-overlapping_topics_save_messages_twice.md). The seeded model had found the same loss.

**Cost.** None.

**Test.** `tests/bugs/inlets/bug_overlapping_topics_lose_messages_after_brokers_restart.py`.
