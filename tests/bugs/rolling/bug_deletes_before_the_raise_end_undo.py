"""After a raise from 0.7.0, one `delete --now` can end the undo of every database, since the plain deletes from before the raise are counted as final.

Kind: loss
Promise: E19, PA1 and PA8, "`windlass undelete` takes it back within `--undo-window`" (docs/use/managing-data.md). 0.8.0 keeps it
Takes: plain use: a clean-up of 20,000 series in the last 4,096 entries before the raise
Shows: in each round whose horizon stays at its first cut
Trigger: At level 67, 21 InfluxQL statements delete 990 series each from `crm`. The cluster is migrated. Rows of `plant` are deleted by mistake,
    with a day to undo that, and `crm` gets one delete with `--now`. The node is restarted, only so that the janitor's half-hourly pass comes at once.
    The control has 19 statements.
Cause: `before_the_past` (crates/shard/src/past/scrub/unrecorded.rs) records up to `MAX_DELETES_PER_DATABASE` earlier deletes as `Final`. That is all
    that `shortage` (crates/shard/src/past/janitor.rs) allows, so the next one has the older half of the whole cluster's past given up.
Siblings: past/bug_final_deletes_elsewhere_end_undo.py, which takes 20,001 final deletes.
"""

import time
import urllib.parse

from cluster import lower_to_67
from finding import CONTROL, conclude
from rig import NEW, OLD, START, need, site, within

# If the horizon moves past its first cut at once, nothing is recorded. That is a race, so such a round is given up.
for _ in range(60):
    with site("--flush-interval", "2s", binary=OLD) as plant:
        lower_to_67(plant.cluster.folder)
        horizons = plant.log().count('CUTS "h"')
        plant.save("plant", f"turbine,id=a kw=1 {START}\nturbine,id=b kw=1 {START}")
        for table in range(19 if CONTROL else 21):
            plant.save("crm", "\n".join(f"visit{table},customer={name} pages=1i {START}" for name in ["kept", *(f"c{n}" for n in range(990))]))
            path = "/query?" + urllib.parse.urlencode({"db": "crm", "q": f"DELETE FROM visit{table} WHERE customer =~ /^c/"})
            need(within(90, lambda path=path: plant.call("POST", path)[0] == 200), "the clean-up was refused")
        plant.cluster.restart(plant.node, NEW)
        need(within(20, lambda: plant.call("POST", "/api/upgrade/finalize")[0] == 200 and plant.cluster.level() >= 90), "the level did not rise")
        need(within(20, lambda: plant.metric("past_seconds") > 3), "no past is kept")
        if plant.log().count('CUTS "h"') > horizons + 1:
            continue
        need(plant.must("POST", "/api/v3/delete", {"db": "plant", "table": "turbine", "tags": {"id": "a"}})["undo_until"], "no undo was offered")
        plant.must("POST", "/api/v3/delete", {"db": "crm", "table": "visit0", "tags": {"customer": "kept"}, "now": True})
        time.sleep(15)
        plant.cluster.restart(plant.node, NEW)
        time.sleep(8)
        status, answer = plant.call("POST", "/api/v3/undelete", {"db": "plant", "table": "turbine"})
        shown = len(plant.rows("plant", "SELECT id FROM turbine"))
        break
else:
    need(False, "the horizon moved in every round")

conclude(shown != 2, f"the undelete in the other database got {status} {answer}, and its table has {shown} of 2 rows")
