"""One line with a backslash and a tab in a tag gets 204, and then its table cannot be exported or restored, and `SHOW SERIES` fails for the whole database.

Kind: other
Promise: Q15, Q19, W15, O6
Takes: plain use
Shows: always
Trigger: a sender escapes a tab in a tag's value with a backslash, as it does a space. The control has a space there.
Expected: the line is refused, or else it can be listed and exported like any other.
Got: 204, and from then on "line protocol cannot hold …" from `SHOW SERIES`, from `format=lp` and from `SELECT * INTO … GROUP BY *`.
    `restore --db` leaves the row out, and fails.
Cause: `Token::unescape` (crates/line/src/text.rs) keeps any byte after a backslash, a tab too, while `token` in crates/line/src/spell.rs refuses all
    text that has a tab.
Siblings: none seen.
"""

import urllib.parse

from cluster import http
from finding import CONTROL
from rig import one_node, post, report, result

BLANK = " " if CONTROL else "\t"

with one_node() as cluster:
    post(cluster, "d", f"t,site=north v=1 1\nt,site=bay\\{BLANK}7 v=2 1")
    answers = {"lp": result(cluster, "d", "SELECT * FROM t", "lp")}
    for statement in ("SHOW SERIES", "SELECT * INTO copy FROM t GROUP BY *"):
        answers[statement] = http(f"{cluster.nodes[0].url}/query?{urllib.parse.urlencode({'db': 'd', 'q': statement})}", cluster.token, b"")
    print(answers)
    assert all(status in (200, 400) for status, _ in answers.values())
    faults = {name: "refused" if b'"error"' in body else "" for name, (_, body) in answers.items()}
    assert cluster.command("backup", "kept").returncode == 0
    restored = cluster.command("restore", "kept", "--db", "d", "--as", "restored")
    report(faults | {"restore --db": restored.stderr[:200] if restored.returncode else ""})
