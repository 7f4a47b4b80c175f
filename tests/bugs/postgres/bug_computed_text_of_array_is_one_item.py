"""An array's text that is not cast at once, as in `('{' || $1 || '}')::text[]` or `ids || $2`, is one item, so a DELETE of the others takes those rows too.

Kind: loss
Promise: a query gives the right answer or fails (docs/start/guarantees.md). Parameters can be arrays (docs/use/postgres.md).
Takes: plain use
Shows: every time, in 0.8.0 too
Trigger: psycopg binds a list of texts without a type, or the statement builds the array's text. The control casts each list where it stands.
Cause: Only a literal or a parameter that stands right under the cast is read as an array (crates/sql/src/parse/arrays.rs, `text_in`).
Arrow's cast wraps any other text in a list of one item. And a parameter beside `||` is always text (crates/postgres/src/params/places.rs).
Siblings: `ARRAY['w1'] || '{w2}'`, `nullif($1, '')::text[]`, and a stored text column that is cast to `text[]`.
"""

from finding import CONTROL
from rig import column, connect, may_be_refused, plant, report

KEPT = ["w1", "w2"]
CASES = [
    ("id <> ALL(('{' || %s || '}')::text[])", "id <> ALL(string_to_array(%s, ','))", ["w1,w2"]),
    ("id <> ALL(%s::text[] || %s)", "id <> ALL(%s::text[] || %s::text[])", [["w1"], ["w2"]]),
    ("id <> ALL(ARRAY['w1'] || '{w2}')", "id <> ALL(ARRAY['w1'] || '{w2}'::text[])", None),
    ("id <> ALL(coalesce(%s, '{}')::text[])", "id <> ALL(coalesce(%s::text[], '{}'::text[]))", [KEPT]),
    (
        "id NOT IN (WITH p AS (SELECT %s AS ids) SELECT unnest(ids::text[]) FROM p)",
        "id NOT IN (WITH p AS (SELECT %s::text[] AS ids) SELECT unnest(ids) FROM p)",
        [KEPT],
    ),
]

faults = []
with plant() as cluster, connect(cluster) as link:
    link.execute("CREATE TABLE asset (id TEXT PRIMARY KEY)")
    for condition, control, values in CASES:
        link.execute("INSERT INTO asset VALUES ('w1'), ('w2'), ('w3') ON CONFLICT DO NOTHING")
        with may_be_refused():
            link.execute(f"DELETE FROM asset WHERE {control if CONTROL else condition}", values)
            if (left := column(link, "SELECT id FROM asset ORDER BY id")) != KEPT:
                faults.append(f"{condition} left {left}")
report(faults, f"each DELETE left {KEPT}")
