"""A restore gives a rollup the name of a retention policy, which nothing else may. One name then means two sets of rows.

Kind: wrong
Promise: docs/use/rollups.md, a rollup and a policy of one database cannot share a name
Takes: plain use
Shows: always
Trigger: A database with the rollup `hourly` is restored as `copy`, and `copy/hourly` exists. In the control that is `copy/daily`.
Cause: `copy_database` (crates/catalog/src/draft/copies.rs) wrote the rollups without looking at their names.
"""

from finding import CONTROL, conclude
from rig import need, quiet_moment, site

with site() as plant:
    plant.save("plant", "meter kwh=1 1")
    plant.save("other", "meter kwh=2 1")
    plant.must("rollup", "create", "--db", "plant", "hourly", "--every", "1h")
    moment = quiet_moment()
    plant.must("restore", "--db", "other", "--at", moment, "--as", "copy/daily" if CONTROL else "copy/hourly")
    status, text, _ = plant.ask("POST", "/api/v3/restore", {"db": "plant", "at": moment, "as": "copy"})
    need(status == 200 or not CONTROL and status == 409 and "hourly" in text, f"a restore, or a refusal by name: {status} {text}")
    conclude(status == 200 and not CONTROL, f"the restore got {status} {text}")
