"""`nullif` and `greatest` round a number in quotes to a decimal's places before they compare, so 1.10 equals `'1.104'`.

Kind: wrong
Promise: "Text that is compared with a decimal keeps up to 38 places" (docs/use/sql.md)
Takes: plain use
Trigger: the number is text, as drivers bind it. The control has it without quotes. 0.8.0 has this too.
Cause: `meet` (crates/sql/src/mend/decimals.rs) calls `beside_text` only for `Purpose::Compared`.
Siblings: `coalesce(price, '1.104')` gives 1.10.
"""

from finding import CONTROL
from rigs import rig_of

reports = rig_of("reports")
BOUND = "1.104" if CONTROL else "'1.104'"

faults = {}
with reports.one_node() as cluster:
    reports.save(cluster, f"t v=1.1 {reports.START}")
    for function, meant in {"nullif": 1.1, "greatest": 1.104}.items():
        got = reports.sql(cluster, f"SELECT {function}(v::decimal(9, 2), {BOUND}) AS x FROM t")
        faults[function] = "" if got == [{"x": meant}] else f"{got}, not {meant}"
reports.report(faults)
