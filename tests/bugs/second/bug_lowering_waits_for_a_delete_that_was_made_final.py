"""After a promotion has made a `delete --has-tag --now`, a lowering to 0.8.1 waits a whole undo window, though that delete was repeated or `rejoin` has run.

Kind: other
Promise: going-back.md: the lowering "first waits until no delete from then can be undone". Nothing can be brought back here.
Takes: one fault before the upgrade is finalized: a promotion while the standby is behind
Shows: always
Trigger: At the level of 0.9.0, the standby has only heard of the delete when it is promoted. The operator settles it as `promote` asks: by repeating it
    with `--now`, or by `rejoin`. The level is then lowered. In the control the upgrade is finalized.
Expected: The lowering ends, and 0.8.1 does not show the erased row.
Cause: At that level a promotion's delete is one that can be undone for an undo window. `may_undelete_before` in crates/past/src/give_up.rs counts it also
    once a final one has taken all its rows, and `rejoin` ends only what a later level's promotion has hidden.
Siblings: Any delete that is repeated with `--now`, with no standby at all.
"""

from cluster import previous, previous_version
from finding import CONTROL, conclude
from second_rig import SMALL, attempt, column, let_it_hear, mark, need, site, small_standby

DELETE = "delete --db plant visit --has-tag name --now".split()


def after_going_back(way: str) -> object:
    with site(*SMALL, nodes=1) as east:
        if not CONTROL:
            east.must(*"upgrade lower --to 0.9.0".split())
        mark(east)
        east.save("plant", "beat v=0i\nvisit,id=a,name=Ada v=1i 1\nvisit,id=a v=2i 2")
        east.ask("POST", "/api/node/flush")
        with small_standby(east) as (west, set_full):
            set_full(True)
            east.must(*DELETE)
            let_it_hear(east, west)
            east.kill()
            set_full(False)
            west.must("standby", "promote")
            west.await_ready()
            need(column(west, "plant", "visit") == [2], "the promoted site to hide the row")
            if way == "repeat":
                west.must(*DELETE)
                west.must(*"delete --db marks mark --tag id=a --now".split())
            else:
                east.revive()
                east.await_role("superseded")
                east.must("standby", "rejoin", "--of", west.url)
            said = attempt(west, 200, "upgrade", "lower", "--to", previous_version())
            if "The level was lowered" not in said:
                return said
            west.nodes[0].restart(previous())
            return column(west, "plant", "visit")


shown = {way: after_going_back(way) for way in ("repeat", "rejoin")}
conclude(any(it != [2] for it in shown.values()), f"the value 1 was erased for good. After the lowering: {shown}")
