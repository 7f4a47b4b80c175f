"""After a job has dropped a table 300 times, the 67th final delete from it is refused until the others are retired.

Kind: outage
Promise: "A table can have 1,000 that are not yet retired and a database 20,000" (docs/use/managing-data.md)
Takes: plain use
Shows: always; not in 0.8.0
Trigger: `meter` is dropped and made anew 300 times, and 100 customers are erased from it with `--now`. The control drops tables of other names.
Cause: `write_delete` (crates/catalog/src/draft/rules.rs) counts each repeat in a namesake towards the database's limit.
Siblings: bug_dropped_namesakes_use_up_final_deletes.py, which is about the other limit.
"""

from finding import CONTROL, conclude
from rig import order, site

with site() as plant:
    for number in range(300):
        table = f"meter{number}" if CONTROL else "meter"
        plant.save("plant", f"{table},customer=c0 kwh=1 1")
        order(plant, "DELETE", "configure/table", db="plant", table=table)
    plant.save("plant", "meter,customer=c0 kwh=1 1")
    deletes = ({"db": "plant", "table": "meter", "tags": {"customer": f"c{number}"}, "now": True} for number in range(100))
    refusals = [answer[:2] for it in deletes if (answer := plant.ask("POST", "/api/v3/delete", it))[0] != 200]
    conclude(bool(refusals), f"{len(refusals)} of 100 final deletes were refused: {refusals[:1]}")
