# A restore into a cut from the store lacked the last writes before it

Found by the release check (`faults`, seed 462861076). `tests/bugs/past/bug_restore_into_a_cut_from_the_store_lacks_writes.py` shows it.

**How it showed.** Four restores to times within `store-unreachable` lacked writes that had been acknowledged up to 0.12 s before the fault. 0.8.0 has it too.
Seed 90000000092 of the simulation was the same fault with a new database, which a restore into the outage said had not existed.

**Cause.** No cut could be stored for those writes. A writer noted only a cut that it had been late to ask for, as after
[a pause](past-restore_lacks_writes_of_paused_writer.md), and not one that waited behind another entry.

**Attempts.** The checker could have excused it, as it does [a stopped store](../restores-timed-in-outages.md), but the copy would still be short. Adding the uncut writes
would add those from after the outage too, which have the same stamp. The first scripts showed nothing: a cut that is itself on its way when the store goes keeps its date.

**Fix.** A task beside the cutter notes any rows that are in no cut after 1.25 s, whatever held it up, and goes on until that note is committed. The restore gets 409 with the
nearest times that can be had. The note may follow the cut, so a restore waits until the stretch without cuts has been over for 2 s, if its database has rows in that.

**Cost.** That wait, and an entry for each late cut. A writer of 0.8.0 leaves no note, nor does any beyond 4,096 in an undo window.

**Tests.** The script. The simulation restores to the later time that such a refusal offers, which must succeed.
