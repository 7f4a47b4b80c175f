# A stall of the machines lets a slow release pass

Found by the release check of 0.7.0, where `upgrade/resumed_roll_passes_slow_release` showed once on crowded cores. Its output was not kept, so the cause comes from reading the judge.

**Cause.** The usual latency is multiplied by as much as pings have slowed. A window that was excused so counted as clean, and three of those wipe the slate and pass a canary.

**Fix.** Such a window counts neither way (`Fault::Stalls`). Only eight in a row show that the machines are slower for good. Adding the pings' growth, in place of multiplying by it, was rejected on paper:
a test query takes about ten pings' time, so it would excuse nearly as much.

**Cost.** On machines that have become slower, each step of a roll takes seven windows more. A slow release still passes if they slow as much, and stay so through the whole roll. Nothing that a judge can measure tells that from a sound one.

**That was probably the lesser cause.** The script showed again in the first release check of 0.8.0, on a build from before this fix, and no window had a doubt. Stalls would not last so.
The usual latency was also multiplied by the growth of requests. While releases differ, the cluster's own judges send test requests, which the roll takes for clients'. On an idle cluster that is a severalfold growth.
Latency now grows only with requests beyond about 100 a second a node. Fewer and heavier ones show in the pings.

**Tests.** `stalls_of_the_machines_do_not_pass_a_slow_release` and `a_few_requests_where_there_were_none_do_not_pass_a_slow_release`.
