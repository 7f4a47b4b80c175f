# A birth that a full broker drops goes unnoticed

Found by reading the code, and listed as a known issue of 0.9.0.

**How it showed.** Mosquitto's full queue dropped a Sparkplug birth that changed the aliases. `seq` happened to go on, and `rpm` was saved as `kw`.

**Cause.** A birth sets `seq` back to 0, so it alone cannot prove that nothing is missing.

**Fix.** Mosquitto gives a message its packet number before it drops it. Once a broker has been seen to count on, a gap in those numbers makes the subscriber forget every birth and ask for them. A broker that goes back to 1 early takes the lowest free number, and is not judged so.

**What is left.** Messages of QoS 0 have no numbers, so the guide asks for QoS 1. Distrusting every birth after the subscriber has been behind was weighed: it would set aside each long backlog, also at a broker that drops nothing.

**Cost.** After a drop, the edge nodes that lost nothing have their messages with aliases set aside too, until they are reborn.

**Test.** `tests/bugs/inlets/bug_birth_that_full_broker_drops_goes_unnoticed.py`.
