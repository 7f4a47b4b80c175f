# Gap in sparkplug asks for no rebirth

Found by an independent tester of 0.9.0.

**How it showed.** After a gap in Sparkplug's `seq`, no rebirth is asked for if the metrics carry names, so a missed change stays missing and unreported.

**Cause.** src/client/subscribe/sparkplug.rs, `Sparkplug::read`, forgets the births at a gap, but asks only if `lacks_birth` is set, which takes an alias or an integer without a type.

**Fix.** An edge node owes a birth from any gap until its NBIRTH. Requests go out by a timer, so one that falls in the pause is put off. After a reconnection, silent nodes whose messages have QoS 0 are asked too.

**Cost.** An edge node that ignores the request gets one every 5 s while it sends.

**Test.** `tests/bugs/inlets/bug_gap_in_sparkplug_asks_for_no_rebirth.py`.
