# Upgraded processes were never ready after --accept-loss in a roll

Script: `tests/bugs/store/bug_accept_loss_in_a_roll_never_ready.py`, which is the test. Found by an independent test of the store's fixes. It was a regression of
[the fix that makes the map again](store-accept_loss_of_the_root_hides_other_groups.md), and was never released.

**How it showed.** Keys were served, but `/ready` said for good that every group must be running. The roll waited for it.

**Cause.** Every replica of the root group was unready until the map had been made again, which a leader of 0.5.0 never does.

**Fix.** A follower is unready only once its leader has begun that work. A leader that has the work to do no longer hands the group back to its
usual leader, which may be an old one, before it is done. `/ready` also names the release that the leader needs, for when an old one takes over midway.

**A second cause.** With that the script held beside 0.5.0, but not beside 0.4.0, whose debug build failed an assertion in its Raft library. The
ballot that began the era had a higher term but still named the old leader, which did not step down for it. It now names the process that accepts the loss.

**Cost.** Under an old leader the store serves by the map as it was left, as 0.5.0 does, until that process is upgraded. Followers can be ready for
a moment before a new leader begins, but that leader is not.
