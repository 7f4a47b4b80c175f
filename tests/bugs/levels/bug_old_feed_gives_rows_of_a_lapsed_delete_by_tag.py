"""After going back, the feed gives the rows that a `delete --has-tag` has erased for good when its undo window ended. Its 410 comes only after them.

Kind: leak
Promise: FD14; going-back.md, 0.8.1 "answers 410 to a cursor from ... before the lowering in a database that has had a `delete --has-tag`"
Takes: the older release, and a cursor about as old as the undo window
Shows: always. With 0.9.0 too, where no 410 follows.
Trigger: A consumer is away while series with a stray tag are written and deleted by `--has-tag`. The lowering waits until that cannot be undone, and the
    nodes go back. The consumer then goes on from its cursor. In the control the delete names the tag's value.
Expected: No answer has the erased row.
Got: 200 with the erased row, which this release has just withheld from the same cursor. Then 410.
Cause: `fence_cursors` in crates/past/src/any_value.rs puts the fence at the end of the lowering, and 0.8.1 delivers all that lies before it.
    `scrub_reels` there cleans only after final deletes, so the reels keep the rows of one that has lapsed, and 0.8.1 takes that for a delete of nothing.
Fix: Scrub the reels for lapsed deletes by any value too, or delete that database's reels up to the last such delete, so that the first answer is 410.
Siblings: From reading: with any window, since the lowering waits for just that lapse, and reels are then spared for six minutes.
"""

from finding import CONTROL, conclude
from levels_rig import NEW, OLD, await_trimming, need, site, within


def has_erased_row(lines: list[dict]) -> bool:
    return any("junk" in line["tags"] for line in lines if "fields" in line and "event" not in line)


with site("--flush-interval", "2s", "--undo-window", "8s", binary=NEW, nodes=2) as plant:
    plant.save("plant", "t,id=a v=0i 0")
    cursor = plant.feed("plant")[1][-1]["cursor"]
    plant.save("plant", "t,id=a v=1i 1\nt,id=a,junk=x v=666i 2")
    await_trimming(plant)
    plant.command("delete", "--db", "plant", "t", *(["--tag", "junk=x"] if CONTROL else ["--has-tag", "junk"]))
    plant.save("plant", "t,id=a v=2i 3")
    need(within(60, lambda: (got := plant.feed("plant", cursor))[0] == 200 and not has_erased_row(got[1])), "this release does not withhold the row")
    plant.lower()
    plant.roll(OLD)
    status, lines = plant.feed("plant", cursor)
conclude(has_erased_row(lines), f"the feed gave {[it for it in lines if 'time' in it]}, and its last status was {status}")
