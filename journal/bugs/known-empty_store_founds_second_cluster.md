# A restart on empty folders founded a second cluster

Script: `tests/bugs/known/bug_empty_store_founds_second_cluster.py`, which is also its test. The documents of 0.5.0 excused it, and an
independent test of those exceptions showed it, before this round's fixes.

The store and a node were restarted from `cluster.json` before their volumes were mounted. The node founded a new cluster, and what it
acknowledged was gone when the volumes came back.

`windlass up` now writes the cluster's ID into each node's environment in `cluster.json`, once the nodes are ready. A node that is
restarted from there exits on an empty bucket. It costs nothing.

**This closes only the case of `up`.** A node that is started by other means, with an empty folder and no `--cluster-id`, on an empty bucket,
has exactly the inputs of a first start. No rule can tell the two apart. Only an explicit order to found a cluster would, and that would
break every deployment that counts on its first node doing so. That exception stays in `docs/guarantees.md`.
