# When the soak begins

0.3.0 counted the soak from the joiners' own clocks, and only over the nodes that were present. In a cluster that had been mixed for longer
than the soak, the level therefore rose the moment that the last old node restarted or was paused for 3 s, and locked it out. A new node that
crashed every minute did not delay the raise either.

Recording a time in each departure would need a new record, which cannot be written before the very raise that it should govern. So each node
notes, on its monotonic clock, when it last saw the members change, and the steward goes by that. A new steward has seen at least the departure
of the old one. No wall clock is involved, so the three witnesses of the time are no longer asked.

The price is that a cluster whose members change more often than the soak lasts never raises its level by itself. `upgrade status` shows the
time moving, and `finalize` works as before.

## What would free the next release

| Wish | State |
|---|---|
| Never overwrite a checkpoint of a higher level | The repair tells "too new" from "damaged", and stops |
| An unknown intent is refused alone | Wishes carry their lengths. Other intents are gated, and `gated_by` no longer has a catch-all that lets one slip |
| A token that a node cannot read is refused, yet listed and revoked | Done: tokens end in tagged terms |
| A departure's time | Not needed, as above |
| A floor for joiners | The committed level is one |
| Named holds, conditional notes with IDs of their own, and members on trial | Not built. Each needs a roll that keeps its state in the catalog to be of use, and their formats should be designed with it |
