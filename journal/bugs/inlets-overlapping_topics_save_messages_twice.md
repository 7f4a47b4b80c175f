# Overlapping topics save messages twice

Found by an independent tester of 0.9.0.

**How it showed.** With two `--topic` filters that both match a topic, each of its messages is saved twice, and Sparkplug's data is never saved as rows.

**Cause.** src/client/subscribe/broker.rs, `Session::take`, subscribes to each filter by itself and takes every PUBLISH for a new message. MQTT 5 lets a broker send a copy for each matching subscription (section 3.3.4), and mosquitto does so for clients of version 5.

**Fix.** Each subscription has an identifier, which is a hash of its filter. A message is passed over if it equals the one before it, and comes for subscriptions that have not had that one. This covers the filters that earlier runs have left. Filters that overlap are refused if one is shared, or if the broker has no identifiers.

**What failed.** The first fix read only the copy for the first filter that matches. The seeded model showed at once that this loses messages: after a restart, mosquitto 2.0.11 sent no copy for `+/meter` until that was subscribed to again.

**Not chosen.** Refusing every overlap would stop what works at brokers that send one copy. The library's reader of a PUBLISH miscounts properties when there are several identifiers, and would put some of them into the payload.

**Cost.** With filters that overlap, a stop takes a second longer. A broker that put other messages between two copies would still have both saved.

**Test.** `tests/bugs/inlets/bug_overlapping_topics_save_messages_twice.py`.
