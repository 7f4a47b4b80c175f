# A node on a restored copy ousted a member that had moved

Script: `tests/bugs/members/bug_restored_copy_ousts_moved_member.py`, which is also its test. Found by an independent test of
membership, before this round's fixes. It is a sibling of [a copy that wrote into the original](members-restored_copy_writes_into_original.md).

The original's coordinator and one more node had new addresses since the backup. A node with that node's name, on the copy, asked only the
coordinator's old address whether the bucket is a copy, and took silence for a no. Its join then went to another member, and replaced the
running node.

If the member that would commit the join gives no answer, the joiner now asks the four newest too, and exits if one has entries that its
bucket lacks. A member that has moved has rejoined, so there always are such entries. It costs up to 250 ms more for a join while members are silent.
If the coordinator and those four have all moved, the copy still cannot tell.
