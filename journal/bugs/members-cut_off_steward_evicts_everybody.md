# A steward whose link faltered and then failed evicted everybody

Script: `tests/bugs/members/bug_cut_off_steward_evicts_everybody.py`. Found by an independent test of membership on 10 to 40 nodes, before this round's fixes.

**How it showed.** After one answer that took 0.7 s, the oldest of 10 members was cut off, and evicted the other nine in about 9 tries of
10.

**Cause.** A cut-off steward sees no heartbeat but its own, so only a quicker majority stopped it. One slow answer earns a member up to 3.6
s more from its watchers, for each call, while its own wait stayed at 2.4 s.

**Fix.** Safety no longer rests on that race. A member whose round of probes is overdue calls the steward and a sample of the others, with
no allowance for slowness. If it misses the steward and reaches a majority, it writes the heartbeat until its round ends. The minority then
sees life and resigns, also if it runs an earlier release.

It costs nothing while probes are answered. An overdue round costs one ping, and a dozen more and some puts if the steward is silent too.

**Tests.** The script, which depends on timing, and `a_steward_that_was_slow_before_it_was_cut_off_evicts_nobody` in
`crates/node/tests/membership/failures.rs`, which does not.

**Not taken.** Having a minority wait longer than any majority needs over 20 s, once every allowance is added up, and the last survivor of a
cluster would wait as long. Letting any troubled node write the heartbeat makes both halves of an even split resign.
