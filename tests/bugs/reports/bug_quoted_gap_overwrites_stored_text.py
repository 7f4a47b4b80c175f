"""In one file, `""` is an empty text in the first rows and no value in the later ones. The first kind overwrites a stored text.

Kind: wrong
Promise: `""` is no value in a file with "quotes that it does not need" (docs/use/loading-files.md), and a missing value leaves a field as it was.
Takes: plain use
Trigger: a logger writes a bare header, bare times and numbers, and every text in quotes. Its first row has no text. In the control a row
    with a text comes first. 0.8.0 takes every `""` for no value.
Cause: `Records::quotes_freely` (src/client/write/table/records.rs) is learnt row by row, and anew in each pass over the file.
Siblings: the same for a table without time, where `""` in an early row also passes for a key.
"""

from finding import CONTROL
from rig import START, one_node, report, save, sql, write

ROWS = [f'{START},1.5,""', f'{START + 1},2.5,"restart"', f'{START + 2},3.5,""']
ORDER = [1, 0, 2] if CONTROL else [0, 1, 2]

with one_node() as cluster:
    save(cluster, f'log note="checked" {START}', f'log note="checked" {START + 2}')
    write(cluster, "time,kw,note\n" + "".join(f"{ROWS[at]}\n" for at in ORDER), "--table", "log")
    notes = [row.get("note") for row in sql(cluster, "SELECT note FROM log ORDER BY time")]
report({"log": "" if notes == ["checked", "restart", "checked"] else f"the notes are {notes}"})
