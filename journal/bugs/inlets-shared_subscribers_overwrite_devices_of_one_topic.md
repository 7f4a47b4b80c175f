# Shared subscribers overwrite devices of one topic

Found by an independent tester of 0.9.0.

**How it showed.** With `$share`, or across a restart, JSON of two devices on one topic overwrites itself in silence, though such rows are to be set aside.

**Cause.** src/client/subscribe/recent.rs keeps the last points in the memory of one process, and src/client/subscribe/json.rs, `Json::new`, relies on it whether or not the subscription is shared.

**Fix.** A shared subscription of JSON is refused unless some tag is named. At its start a subscriber recalls the table's latest 500,000 points. With `--topic-tags` alone it now compares too: a row is set aside if it would replace a value that came by another topic, or that of a key such as `id`. Any other new value is still a correction.

**Not chosen.** Taking any other text for another device set aside a state that changed within its second, in the guide's own example. Reading the table before each write cannot be made atomic between two subscribers. A file of recent points would not outlast a crash.

**Cost.** Sharing without tags needs `--tags topic`. One query at the start. A token that may only write recalls nothing.

**Test.** `tests/bugs/inlets/bug_shared_subscribers_overwrite_devices_of_one_topic.py`.
