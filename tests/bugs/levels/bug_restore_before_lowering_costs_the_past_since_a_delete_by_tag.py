"""A restore to before a `delete --has-tag --now` has the next lowering give up every database's undo history up to that restore, and not only up to the delete.

Kind: loss
Promise: LW15, PA1. going-back.md: after `delete --has-tag` "the lowering gives up the undo history from before that", and "Make any restore or undelete
    that you need" before you lower
Takes: plain use
Shows: always
Trigger: A final delete by any value of a tag is carried out and retired. Later, which may be up to a day, a good value of another database is overwritten.
    The first database is then restored to a time before the delete, and the level is lowered to 0.8.1's. The control leaves that restore out.
Expected: The other database can still be restored to the time of the good value.
Got: 400, "the past reaches back only to" the time of the first restore.
Cause: The copy is given its source's later final deletes as deletes of its own (`Original::fill` in crates/catalog/src/past/copy.rs), which puts a new
    `AnyValueMark` on record. `tend_marks` in crates/past/src/any_value.rs then gives up the past of the whole cluster through the newest mark's retirement.
Fix: Leave such rows out as the copy is made, so that it needs no delete. Or give up only the copy's own past. At least say so in the manual and at the order.
Siblings: The lowering also waits for every undoable delete from before that restore, in any database. `give_up::further` moves the horizon on until the
    copy's record of the delete is forgotten.
"""

import time

from finding import CONTROL, conclude
from levels_rig import NEW, need, site, within


def restore(db: str, at: str, name: str) -> tuple[int, object]:
    return plant.call("POST", "/api/v3/restore", {"db": db, "at": at, "as": name})


def await_retirement() -> None:
    need(within(90, lambda: "RetireDeletes" in plant.log()), "the delete was not retired")
    need(within(30, lambda: "ANY_VALUE" in plant.log().rpartition("RetireDeletes")[2]), "its retirement was not noted")


with site("--flush-interval", "2s", binary=NEW) as plant:
    plant.save("plant", "t,id=a v=0i 0\nt,id=a,msg=x v=1i 1")
    before = plant.moment()
    plant.must("POST", "/api/v3/delete", {"db": "plant", "table": "t", "tags": {"msg": True}, "now": True})
    await_retirement()
    time.sleep(2)
    plant.save("other", "t v=1i 1")
    moment = plant.moment()
    plant.save("other", "t v=-999i 1")
    if not CONTROL:
        need(restore("plant", before, "copy")[0] == 200, "the first restore")
    plant.must("POST", "/api/upgrade/lower?to=0.8.1")
    need(within(120, lambda: "is given up" in plant.said() or not plant.lowering()), "the lowering gave nothing up, and did not end")
    time.sleep(2)
    status, reply = restore("other", moment, "mended")
    values = [row["v"] for row in plant.rows("mended", "SELECT v FROM t")] if status == 200 else None
conclude(values != [1], f"the restore to {moment}, after the delete, got {status} {reply}, and has {values}")
