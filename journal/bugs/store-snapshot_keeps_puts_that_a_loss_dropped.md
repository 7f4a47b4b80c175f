# A snapshot kept puts that a loss had dropped

Script: `tests/bugs/store/bug_snapshot_keeps_puts_that_a_loss_dropped.py`. Found by an independent tester of the bundled store.

**How it showed.** A record was damaged on all three disks, and the loss was accepted. An earlier copy of one disk came back, and a key's value then depended on who led. 0.8.0 does the same.

**Cause.** The state without the record had the ID of the state with it, so Raft took the two for equal.

**Fix.** Such a state ends with a blank entry in the name of a slot that no process has. Any earlier disk conflicts with that, and is sent the whole state. Older releases take it for an ordinary ID.

**Cost.** None. A loss that 0.8.0 has accepted has no such entry.

**Tests.** The script.
