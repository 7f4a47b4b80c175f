# Overlapping topics save messages twice

Found by an independent tester of 0.9.0.

**How it showed.** With two `--topic` filters that both match a topic, each of its messages is saved twice, and Sparkplug's data is never saved as rows.

**Cause.** src/client/subscribe/broker.rs, `Session::take`, subscribes to each filter by itself and takes every PUBLISH for a new message. MQTT 5 lets a broker send a copy for each matching subscription (section 3.3.4), and mosquitto does so for clients of version 5.

**Fix.** Each subscription has an identifier, made of a hash of all the filters and its place. Only the copy for the first filter that matches is read. A copy for an earlier run's filters is read until this run's have begun to deliver, and set aside from then on. At a broker without identifiers, filters that overlap are refused.

**Not chosen.** Refusing every overlap would stop what works at brokers that send one copy. The library's reader of a PUBLISH miscounts properties when there are several identifiers, and would put some of them into the payload.

**Cost.** When filters are widened under the same client ID, against the guide, the first message can still be saved twice.

**Test.** `tests/bugs/inlets/bug_overlapping_topics_save_messages_twice.py`.
