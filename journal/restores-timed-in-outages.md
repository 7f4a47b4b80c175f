# The checker timed restores that have no time to keep

The release check on 2cb9d593 (`windlass-check --nodes 13 --seed 462861076`) called restores "over a second too early". All were whole states. They were of two kinds.

| The time that was asked for | What the restore lacked | What the manual promises, since 0.8.0 |
|---|---|---|
| Within an outage of the whole store | Writes that were acknowledged 0.2 to 0.3 s before it began | Those of a second before, "unless the catalog could not commit just then" |
| The checker's, while all the cluster's clocks were 400 days ahead | Writes that came 400 days later by those clocks | The same, "by the nodes' clocks" |

So the check, which had just been made to judge times amid faults, asked for more than is promised. It now times a restore into such an outage by the outage's beginning, and
none by a clock that no process shares. Order is judged as before, and so is a state that is too late in an outage. One wrong clock, and every other fault, excuse nothing new.

**Weighed, and [built only later](bugs/past-restore_into_a_cut_from_the_store_lacks_writes.md): to refuse the first kind.** A writer could keep the time at which its cut fell due, and the catalog could list the cuts that came late. But the list needs a
bound, overload would fill it, and a writer of 0.8.0 would not take part. Nor is the answer false today: it names the cut that it is of.
