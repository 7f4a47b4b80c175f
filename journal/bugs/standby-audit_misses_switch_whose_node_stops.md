# `system.audit` missed a switch whose node stopped

- **Found by** a reading of the limits that the manual admitted, by a model.
- **How it showed:** the node that took the order was killed, another carried it out, and no deed was there.
- **Cause:** the deed was committed afterwards, by the first node.
- **Fix:** the order's author goes into the standby's head, and from there into the entry of the switch or the promotion. The first node still sends the same deed, which counts once, for a level that is too low.
- **Cost:** none.
- **Test:** the script of this name.
