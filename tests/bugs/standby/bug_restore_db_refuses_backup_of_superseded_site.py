"""`restore --db` cannot read the backup that `rejoin` tells an operator to take of a superseded site, and says that the sound primary is superseded.

Kind: other
Promise: O6, `restore PLACE --db` brings a database into a running cluster; docs/operate/standby.md, "back it up, and pass `--accept-loss`"
Takes: an ordinary fault: a promotion
Shows: 3 of 3
Trigger: The old site is backed up after it has heard of the promotion. In the control, just before.
Cause: The node that runs on the backup finds the site closed, and so refuses to drop the other databases (src/backup/family.rs:54). A whole restore opens it
    by `SiteChange::Detach`, but only in a bucket that has the restore's note (crates/standby/src/primary/mod.rs:46), which src/backup/sandbox.rs does not
    give it.
Siblings: By reading, a backup whose snapshot falls into a switch, while the primary has yielded. A restore of the whole backup into a third cluster is a way
    round.
"""

from finding import CONTROL, conclude
from rig import attempt, column, link_cut, pair

with pair() as (east, west):
    place = str(east.folder / "backup")
    east.save("plant", "t v=1i 1")
    east.save("other", "t v=1i 1")
    west.catch_up()
    with link_cut(east, west):
        east.save("plant", "t v=2i 2")
        west.must("standby", "promote")
        if CONTROL:
            east.must("backup", place)
    east.await_role("superseded")
    if not CONTROL:
        east.must("backup", place)
    said = attempt(west, 60, "restore", place, "--db", "plant", "--as", "old")
    found = column(west, "old", "t")
    conclude(found != [1, 2], f"the copy has {found}, at a site whose role is {west.standing()['role']}. restore: {said}")
