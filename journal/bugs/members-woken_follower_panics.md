# A follower that woke from a pause stopped its node

Found by the history checker's story `lower-amid-faults`, once. No script shows it, and the cause comes from reading the code.

A follower reads the catalog's tail only if the manifest's segments have changed. A manifest whose places alone had moved could so name a stream that
the node's catalog lacked, and the node took that for a broken invariant. The follower now gives up, and scans go to the owner.
