"""A drop of over 1,000 fields without `--now` also destroys them in a dropped table of that name, which was promised to come back whole.

Kind: loss
Promise: a dropped table can be brought back for 24 hours (docs/use/managing-data.md)
Takes: plain use
Shows: always. 0.8.0 does not have it
Trigger: `van` is dropped, and its agents make it anew. Its 1,001 fields `evt_*` are dropped by that pattern. In the control they are 1,000.
Cause: Such a drop is final for its size, and `drop_fields` (crates/catalog/src/draft/rules.rs) took it for one that was meant to erase.
"""

from finding import CONTROL, conclude
from rig import count, need, site

FIELDS = ",".join(f"evt_{n}=1" for n in range(1000 if CONTROL else 1001))

with site() as plant:
    plant.save("plant", f"van {FIELDS} 1")
    plant.must("table", "drop", "--db", "plant", "van")
    plant.save("plant", f"van kmh=2,{FIELDS} 2")
    said = plant.must("field", "drop", "--db", "plant", "van", "--match", "evt_*")
    need(("this is final" in said) != CONTROL, f"a drop that is final only for its size: {said}")
    plant.must("table", "undrop", "--db", "plant", "van", "--as", "earlier")
    found = count(plant, "plant", "earlier")
    conclude(found != 1, f"the dropped table comes back with {found} of 1 rows")
