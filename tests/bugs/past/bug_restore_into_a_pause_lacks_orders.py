"""A restore to a time at which the coordinator was paused lacks the undelete, or has the deleted rows, of an order that was answered 3 s before.

Kind: wrong
Promise: P8, a restore "has every write that was acknowledged a second before that time", or gets 409 (docs/use/past.md)
Takes: an ordinary fault: a pause of the coordinator that is too short for a failover
Shows: always, also in 0.8.0
Trigger: A delete is answered, and the node is paused for 4 s. The database is restored to 3 s into that. Then the same with an undelete. The control has no pause.
Expected: what the source had at that time, or a refusal.
Cause: Only a writer with rows notes a late cut (`note_late_cuts` in crates/cuts/src/cutter.rs), and `check_for_late_cut` looks only for rows. `lull_after` in
    crates/cuts/src/search.rs passes over the lull's entries if the same coordinator made the next cut.
Siblings: the same for the drop and the undrop of a table, and the rename of a field.
"""

import signal
import time

from finding import CONTROL, conclude
from rig import count, need, rfc3339, site

with site("--failure-timeout", "20s") as plant:
    plant.save("plant", "t v=1 1\nt v=2 2")
    node, wrong = plant.nodes[0], []
    for number, (verb, *more) in enumerate([("delete", "--stop", "2000-01-01T00:00:00Z"), ("undelete",)] * 2):
        time.sleep(1)
        # It brings on a cut, so the next is not due at once.
        plant.save("other", "beat v=1")
        time.sleep(0.05)
        plant.must(verb, "--db", "plant", "t", *more)
        node.send(signal.SIGCONT if CONTROL else signal.SIGSTOP)
        at = rfc3339(time.time() + 3)
        time.sleep(4)
        node.send(signal.SIGCONT)
        done = plant.command("restore", "--db", "plant", "--at", at, "--as", f"copy{number}")
        need(done.returncode == 0 or (not CONTROL and "not known" in done.stderr), f"a restore or its refusal: {done.stderr}")
        if done.returncode == 0 and (copy := count(plant, f"copy{number}", "t")) != (source := count(plant, "plant", "t")):
            wrong.append(f"3 s after the {verb} the source had {source} rows, and the copy has {copy}")
    conclude(bool(wrong), "; ".join(wrong[:2]) or "each copy is as its source was")
