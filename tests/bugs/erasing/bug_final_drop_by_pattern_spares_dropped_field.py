"""`field drop --match --now` says that it is final, but spares a fitting field that was dropped earlier. Its values stay stored, and come back.

Kind: leak
Promise: E20, "`drop --now` also destroys what was dropped under that name earlier, if nothing has the name now" (docs/use/managing-data.md)
Takes: plain use
Shows: always
Trigger: `pii_name` is dropped. `field drop --match 'pii_*' --now` follows while the table still has `pii_phone`. In the control both were dropped earlier,
    and the same command destroys both.
Cause: crates/server/src/routes/configure/columns.rs, `remove`. It purges dropped fields only if no listed field fits the pattern.
Siblings: by reading, `database drop plant --now` spares a policy `plant/rp` that was dropped earlier if `plant` is listed, and a dropped `plant` if an agent
    has made one of its policies anew (databases.rs, `remove`).
"""

from finding import CONTROL, conclude
from rig import need, rig

with rig() as r:
    r.write("plant", ['meter,id=a kwh=1,pii_name="Ada",pii_phone="555" 1'])
    for field in ["pii_name", "pii_phone"] if CONTROL else ["pii_name"]:
        r.run("field", "drop", "--db", "plant", "meter", field)
    status, answer = r.call("DELETE", "/api/v3/configure/field", {"db": "plant", "table": "meter", "match": "pii_*", "now": "true"})
    need(status == 200 and answer["undo_until"] is None, answer)
    status, _ = r.call("POST", "/api/v3/configure/undrop", body={"db": "plant", "table": "meter", "field": "pii_name"})
    rows = r.sql("plant", "SELECT * FROM meter")
    conclude("pii_name" in rows[0], f"after the final drop of pii_*, an undrop of pii_name gets {status}, and the table has {rows}")
