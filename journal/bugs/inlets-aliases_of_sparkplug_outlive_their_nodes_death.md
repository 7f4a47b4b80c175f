# Aliases of sparkplug outlive their nodes death

Found by an independent tester of 0.9.0.

**How it showed.** After an edge node's NDEATH, its next session's data is read with the old aliases if the new birth is missed, so `rpm` is saved as `kw`.

**Cause.** src/client/subscribe/sparkplug.rs, `Sparkplug::read`, returns at once for NDEATH, and keeps `births` and `expected`.

**Fix.** An NDEATH ends all that is known of its edge node, unless its `bdSeq` is an earlier session's. A DDEATH ends its device's birth.

**Cost.** None.

**Test.** `tests/bugs/inlets/bug_aliases_of_sparkplug_outlive_their_nodes_death.py`.
