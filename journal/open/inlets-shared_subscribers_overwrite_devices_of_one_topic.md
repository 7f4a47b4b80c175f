# Shared subscribers overwrite devices of one topic

Found by an independent tester of 0.9.0.

**How it showed.** With `$share`, or across a restart, JSON of two devices on one topic overwrites itself in silence, though such rows are to be set aside.

**Cause, as the tester read it.** src/client/subscribe/recent.rs keeps the last points in the memory of one process, and src/client/subscribe/json.rs, `Json::new`, relies on it whether or not the subscription is shared.

**Attempts.** None yet.

**Test.** `tests/bugs/inlets/bug_shared_subscribers_overwrite_devices_of_one_topic.py`.
