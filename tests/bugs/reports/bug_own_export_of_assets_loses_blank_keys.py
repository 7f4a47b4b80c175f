"""An export of a table without time loads again without its rows of only a blank key, and not at all with an infinity.

Kind: loss
Promise: a file of assets is saved whole, or refused (docs/use/assets.md)
Takes: a rare combination
Trigger: such rows. The control has plain ones.
Cause: A line of blank cells was an empty line, whatever its quotes. `inf` was no number.
"""

from finding import CONTROL
from rig import export, one_node, report, save, sql, write

faults = {}
with one_node() as cluster:
    save(cluster, "t v=1 1")
    for table, odd in {"blank": "('', NULL), (' ', NULL)", "endless": "('b', 'inf'), ('c', '-inf')"}.items():
        for name in table, f"{table}_copy":
            sql(cluster, f"CREATE TABLE {name} (id TEXT PRIMARY KEY, v DOUBLE)")
        plain = "('b', NULL)"
        sql(cluster, f"INSERT INTO {table} VALUES ('a', 1), {plain if CONTROL else odd}")
        original = export(cluster, f"SELECT * FROM {table} ORDER BY id", "csv")
        write(cluster, original, "--table", f"{table}_copy")
        copy = export(cluster, f"SELECT * FROM {table}_copy ORDER BY id", "csv")
        faults[table] = "" if copy == original else repr(copy)
report(faults)
