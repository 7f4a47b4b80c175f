# Overlapping topics save messages twice

Found by an independent tester of 0.9.0.

**How it showed.** With two `--topic` filters that both match a topic, each of its messages is saved twice, and Sparkplug's data is never saved as rows.

**Cause, as the tester read it.** src/client/subscribe/broker.rs, `Session::take`, subscribes to each filter by itself and takes every PUBLISH for a new message. MQTT 5 lets a broker send a copy for each matching subscription (section 3.3.4), and mosquitto does so for clients of version 5.

**Attempts.** None yet.

**Test.** `tests/bugs/inlets/bug_overlapping_topics_save_messages_twice.py`.
