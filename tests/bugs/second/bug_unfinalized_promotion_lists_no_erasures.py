"""Until 0.9.1 is finalized, `promote` and `status` say nothing of the deletes that the promotion has made, which then destroy a client's only copy.

Kind: loss
Promise: "`promote` and `status` list what waits" to be taken back (crates/standby/README.md), and the runbook settles "each erasure that the command listed" (SB22)
Takes: one fault, during an upgrade or after going back: the primary is lost for good while the standby is behind
Shows: always. The command of 0.9.0 always printed a warning that names `undelete`
Trigger: The level is that of 0.9.0. While the standby takes no cuts, a client copies rows and deletes the originals with `--now`. The operator promotes, and
    takes back what the command lists. In the control the level is that of this build.
Expected: The command names the table, so that the operator can take the delete back within the undo window.
Cause: `Catalog::reprieved` in crates/catalog/src/reprieve.rs finds deletions only by their `REPRIEVE` records, which `hide_rows` does not write below that level.
    `take_over` in src/standby/mod.rs now prints its warning only if that list has something.
Fix: List the deletions that the last promotion's entry has made and that can still be undone, with the time at which they become final.
Siblings: At that level a period that was lifted again under a rollup closes its time with no record. It is not listed either, and neither `table retain` nor
    `undelete` takes it back, even at once. bug_promotion_destroys_rows_that_a_client_had_moved.py
"""

from finding import CONTROL, conclude
from second_rig import SMALL, column, let_it_hear, mark, need, site, small_standby

with site(*SMALL, nodes=1) as east:
    if not CONTROL:
        east.must(*"upgrade lower --to 0.9.0".split())
    mark(east)
    east.save("plant", "beat v=0i\nmeter,id=a v=1i 1")
    with small_standby(east) as (west, set_full):
        set_full(True)
        east.save("copy", "meter,id=a v=1i 1")
        east.must(*"delete --db plant meter --tag id=a --now".split())
        let_it_hear(east, west)
        east.kill()
        set_full(False)
        said = west.must("standby", "promote")
        west.await_ready()
        said += west.must("standby", "status")
        need(column(west, "plant", "meter") + column(west, "copy", "meter") == [], "the promoted site to hide the row and lack its copy")
print(said)
conclude("meter" not in said, f"the promoted site shows neither the row nor its copy, and {'names' if 'meter' in said else 'does not name'} its table")
