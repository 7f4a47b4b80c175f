# After a roll, `follow` could reach only the node that was named

Found by a reader of the code. A client knows another node for one of its cluster by a run that both their lists have, and a roll ends every run. `subscribe` renewed its list,
between two saves, and `follow` never did.

`Nodes` now renews the list by itself, in a task of its own. It costs `follow` one request every 2 s.

Test: `test_follow_finds_another_node_when_its_own_dies_after_a_roll`.
