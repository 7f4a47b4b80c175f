"""`rejoin` merges a row with two of its fields exchanged, and reports nothing, if both sites have swapped their names and begun to swap them back.

Kind: wrong
Promise: docs/operate/standby.md: rows are merged "by their names", "a rename that both sites have made counts once", and what cannot be placed is kept in a file
Takes: the same five renames at both sites while they are apart
Shows: always. 0.8.0 loses one of the two points instead, also unsaid
Trigger: Both sites swap `a` and `b` by way of `c`, and then rename `a` to `c` and `b` to `a`. The old site saves a row. The control stops after the swap.
Cause: `add` in crates/standby/src/stranded/renames.rs strikes out the renames of a field that has its first name back, while the primary replays all of its own.
    Those that were struck out then move the row's other field, which has had those names since.
Siblings: After a to c, c to a and b to c at both sites, the point of `c` is set aside although it could be placed.
"""

from finding import CONTROL, conclude
from rig import column, link_cut, pair, unplaced

RENAMES, SECOND = (("ac", "ba", "cb"), "a") if CONTROL else (("ac", "ba", "cb", "ac", "ba"), "c")
FIRST = "b" if CONTROL else "a"

with pair("--grace", "0s") as (east, west):
    east.save("plant", "t a=1i,b=2i 1")
    west.catch_up()
    with link_cut(east, west):
        west.must("standby", "promote")
        for names in RENAMES:
            for it in (east, west):
                it.must("field", "rename", "--db", "plant", "t", *names)
        east.save("plant", f"t {FIRST}=1i,{SECOND}=2i 2")
    east.await_role("superseded")
    east.must("standby", "rejoin", "--of", west.url)
    ones, twos, kept = column(west, "plant", "t", FIRST), column(west, "plant", "t", SECOND), unplaced(east)
is_misfiled, is_missing = 2 in ones or 1 in twos, len(ones + twos) < 4 and not kept
conclude(is_misfiled or is_missing, f"the field that only got 1 has {ones}, the one that only got 2 has {twos}, and {kept!r} is set aside")
