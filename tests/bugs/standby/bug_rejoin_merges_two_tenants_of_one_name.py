"""`rejoin` gives one tenant's rows to another, if each was given the same new name at a different site.

Kind: leak
Promise: a token reads only what it was granted (docs/operate/securing.md)
Takes: a rare combination: a promotion, and one name that both sites give out
Shows: always
Trigger: Each site makes a token for the new database `depot`, which writes to it. In the control one token from before writes at both.
Cause: The merge (crates/standby/src/stranded/merge.rs) takes two databases that were made under one name after the fork for one.
"""

import re

from finding import CONTROL, conclude
from rig import Site, column, link_cut, need, pair, unplaced


def mint(at: Site, name: str) -> str:
    return re.findall(r"wl_\w+", at.must("token", "create", name, "--read", "depot", "--write", "depot"))[0]


with pair() as (east, west):
    east.save("plant", "t v=1i 1")
    shared = mint(east, "shared") if CONTROL else ""
    west.catch_up()
    with link_cut(east, west):
        west.must("standby", "promote")
        for value, at in enumerate((east, west)):
            at.must("database", "create", "depot")
            need(at.ask("POST", "/api/v3/write_lp", f"t v={value}i {value}", token=shared or mint(at, "tenant"), db="depot")[0] == 204, "a write")
    east.await_role("superseded")
    print(east.must("standby", "rejoin", "--of", west.url))
    found = column(west, "depot", "t")
    need(0 in found or "t v=0i" in unplaced(east), "the stranded row to be merged or set aside")
    conclude(found != ([0, 1] if CONTROL else [1]), f"the primary's database has {found}")
