"""A rehearsal says "with those fixed it agrees" of a view over a random sample, and exits with 0, though it compared no row and its figure changes.

Kind: wrong
Promise: RH2; RH4, "an empty view is reported"; rehearsing.md, "A query with `now()` or `random()` is compared with constants in their place"
Takes: plain use
Shows: always. 0.9.0 exits with 0 too.
Trigger: A cluster of 0.8.1 has a view of mean currents over `WHERE random() < 0.2`, the usual way to sample. That release answers 0, and this one the
    right figure. In the control the sample is `random() < 0.3`.
Expected: The view is among the changes and the status is 1, or it could not be compared and the status is 2.
Cause: `fixed` in src/upgrade/rehearse/inputs.rs puts 0.25 for `random()`, so a sample of up to a quarter has no rows. `in_turns` in judge.rs turns any
    `Outcome::Same` of the restated query into `Varies(AGREES_IF_FIXED)`, also one with `has_rows: false`, and so throws away the first verdict.
Fix: Let a restated query settle nothing if it has no rows where the original had some. Try a constant near 0 and one near 1, since an aggregate of no
    rows still gives a row.
Siblings: `ORDER BY random() LIMIT n`, which then compares whichever rows come first. `uuid()` or `random()` as a key of groups or of `DISTINCT`.
"""

from finding import CONTROL, conclude
from forks_rig import SECOND, START, both_answers, must, need, of_previous_release, rehearse
from network import save

SHARE = 0.3 if CONTROL else 0.2

with of_previous_release() as cluster:
    save(cluster, cluster.nodes[0], "plant", "\n".join(f"detector,id=d{n % 3} amps={n + 1}e-15 {START + n * SECOND}" for n in range(3000)))
    sample = f"SELECT avg(amps::numeric)::double * 1e12 AS mean, stddev(amps) AS spread FROM detector WHERE random() < {SHARE}"
    must(cluster, "query", "--db", "plant", f"CREATE VIEW leakage AS {sample}")
    old, new = both_answers(cluster, {"leakage": "SELECT * FROM leakage"})["leakage"]
    need(old and new and old[0]["mean"] == 0 and new[0]["mean"] > 1, "a view that this release answers otherwise")
    status, report = rehearse(cluster)
is_told = "leakage" in report["changes"] + report["not_compared"]
conclude(status == 0 or not is_told, f"{old[0]} becomes {new[0]}, and the rehearsal exits with {status}")
