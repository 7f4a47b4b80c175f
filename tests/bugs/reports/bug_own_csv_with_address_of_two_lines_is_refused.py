"""The program's own CSV of a table without time is refused whole, for a text of two lines that is rightly quoted.

Kind: other
Promise: an export loads as the rows that it was made of (journal/round-trips.md). 0.8.0 loads this file.
Takes: plain use
Trigger: the text's last line has as many commas as a row, and begins like the key, as "12, Main Street" does under numeric keys.
    The control has no comma there. The error advises quoting the cell, which it is, and no flag lets the file in.
Cause: `Register::is_one_row` (src/client/write/table/register.rs) takes one column in which both lines have a number as proof of two rows.
Siblings: the note "shares a cable with", "WT2, since May" under the key WT1.
"""

from finding import CONTROL
from rig import START, export, one_node, report, rows, save, sql, write

ADDRESS = "Hansen AS\n12 Main Street" if CONTROL else "Hansen AS\n12, Main Street"

with one_node() as cluster:
    save(cluster, f"t v=1 {START}")
    sql(cluster, "CREATE TABLE owners (id TEXT PRIMARY KEY, address TEXT)")
    sql(cluster, f"INSERT INTO owners VALUES ('1', '{ADDRESS}'), ('2', 'Berg AS')")
    done = write(cluster, export(cluster, "SELECT * FROM owners", "csv"), "--table", "again", "--key", "id")
    is_same = rows(cluster, "SELECT * FROM again ORDER BY id") == sql(cluster, "SELECT * FROM owners ORDER BY id")
report({"owners": "" if is_same else f"exit {done.returncode}"})
