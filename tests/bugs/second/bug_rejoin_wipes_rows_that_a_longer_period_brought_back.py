"""`rejoin` says that the old site has no rows that the primary lacks, and wipes those that it had brought back by undoing a shorter period.

Kind: loss
Promise: `rejoin` exports or refuses what only the old site has, as it does after an `undrop` or an `undelete` (crates/standby/README.md, SB11), and a
    shorter period can be undone (E4)
Takes: one fault: the primary is cut off, and the standby promoted
Shows: always. Release 0.9.0 exported nothing that had been brought back
Trigger: Both sites have a period that was shortened by mistake. Only the old primary has the order that undoes it, so it becomes final at the promoted site.
    `rejoin` is run within the undo window of the promotion. In the control the mistake is a drop of the table, and is undone by `undrop`.
Expected: A file or a site has the old row. Or `rejoin` refuses without `--accept-loss`.
Cause: `Course::note_return` in crates/standby/src/stranded/course.rs knows only undrops and undeletes.
Fix: Count the tables of a shortening that was pending at the fork, and that the old site has ended, among what was brought back.
Siblings: A period that the old site has lengthened, while rows go on expiring at the primary. bug_rejoin_leaves_rows_of_dropped_and_restored_databases.py
"""

import time

from finding import CONTROL, conclude
from second_rig import DAY, column, link_cut, need, pair, wait_for

WINDOW = 40
NOW = time.time_ns()
MISTAKE, UNDO = ("table drop --db plant meter", "table undrop --db plant meter") if CONTROL else ("database retain plant 30d", "database retain plant forever")

with pair("--undo-window", f"{WINDOW}s") as (east, west):
    east.save("plant", f"meter v=4711i {NOW - 900 * DAY}\nmeter v=1i {NOW}")
    east.must(*MISTAKE.split())
    west.catch_up()
    with link_cut(east, west):
        time.sleep(WINDOW / 2)
        east.must(*UNDO.split())
        need(column(east, "plant", "meter") == [4711, 1], "the old row to be back")
        west.must("standby", "promote")
        west.await_ready()
        wait_for("the mistake to become final at the promoted site", lambda: "plant" not in west.must("database", "dropped"))
    east.await_role("superseded")
    done = east.command("standby", "rejoin", "--of", west.url)
    west.command(*UNDO.split())
    is_kept = 4711 in column(west, "plant", "meter") + column(east, "plant", "meter")
    is_kept |= any("v=4711i" in it.read_text() for it in east.folder.glob("stranded-*"))
print(done.stdout, done.stderr)
conclude(not is_kept, f"`rejoin` exited with {done.returncode}, and the old row is {'kept' if is_kept else 'at neither site and in no file'}")
