# Steady load is cut off after 15 minutes

Found by an independent tester of 0.9.0.

**How it showed.** A load over HTTP or Flight is cut off with no answer once it has lasted 15 minutes, however steadily it sends.

**Cause.** crates/server/src/listener/connection.rs `Occupant::wait` reports a connection whose body has not ended as `Wait::Slow` since its request *began*, and crates/door/src/slots.rs `sweep` closes what has waited so for 15 minutes. That was harmless while every body had 90 s.

**Fix.** A load's connection counts as waiting only from when the node asks for more of its body, and not at all while the node works.

**Cost.** A sender with a token can keep a connection with a byte every 90 s.

**Test.** `tests/bugs/record/bug_steady_load_is_cut_off_after_15_minutes.py`.
