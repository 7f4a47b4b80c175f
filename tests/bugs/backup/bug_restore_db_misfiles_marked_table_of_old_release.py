"""`restore --db` overwrites a table's values with those of its namesake with a byte-order mark, which an earlier release made, and exits with 0.

Kind: wrong
Promise: O6
Takes: plain use
Shows: always
Trigger: On 0.5.0, two files that each begin with a byte-order mark are joined and loaded, which makes a second table with the mark in its name. The
    node is upgraded, and the database is backed up and restored. In the control the second table has another name.
Expected: The copy equals its original, or the command says that it does not.
Got: It exits with 0. The copy's `meter` has v=2 in place of v=1, and its other table is empty.
Cause: src/backup/lines.rs, `START`, guards only against a mark at the start of a request. But crates/line/src/text.rs, `next_line`, skips one before
    every line, and spell.rs, `table`, does not refuse such a name. bug_restore_db_misfiles_table_with_odd_name.py holds only because this release
    no longer makes that table.
Siblings: The `lp` format of queries.
"""

from finding import CONTROL, conclude
from rig import ask, command, folder, must, need
from stored import starts, stored

DB, SECOND_TABLE = ("plain", "other") if CONTROL else ("joined", "\ufeffmeter")

with folder() as place, stored("0.5.0-marked-table") as (cluster, _):
    need(starts(cluster.nodes[0]), "the node starts")
    must(cluster, "backup", place)
    status = command(cluster, "restore", place, "--db", DB, "--as", "copy").returncode
    original, copy = ([ask(cluster, db, f'SELECT v FROM "{table}"', 60) for table in ("meter", SECOND_TABLE)] for db in (DB, "copy"))
    need(original == [[{"v": 1}], [{"v": 2}]], "the two tables")
conclude(copy != original and (status == 0 or copy[0] == [{"v": 2}]), f"the restore exited with {status}, and the copy has {copy} for {original}")
