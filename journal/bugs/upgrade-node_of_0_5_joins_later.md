# A node of 0.5.0 could join a running cluster of this release

- **Found by** reading the known issues.
- **It showed** in no run. That mix is untested, and writers no longer make an exception for its batches.
- **Cause.** 0.5.0 shares level 67 with 0.6.0 and 0.7.0, and only the newer node looked at its neighbours, when it joined.
- **Fix.** The draft of a join refuses 0.5.0 while a member of a higher level is in the cluster. That was held impossible, since a node was thought to commit its own join. It asks the coordinator. No record changes. A coordinator of an earlier release still lets it in, which no later code can prevent.
- **Test.** `a_node_of_0_5_0_cannot_join_later`, with a stand-in for that release. The real 0.5.0 was tried once, and exited with the message.
