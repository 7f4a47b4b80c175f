# `up` exited when its nodes had a token of their own

Script: `tests/bugs/members/bug_up_with_own_token_exits.py`, which is also its test. Found by an independent test of the fixes to the log
and the write path. It was a regression of [noting the cluster's ID](known-empty_store_founds_second_cluster.md), and was never released.

`windlass up -- --token X` started the cluster and stopped it again. It asked a node for the ID with the token that the flag had
replaced, and took the refusal for fatal.

It now reads the ID from the first node's folder, which takes no token. If the node cannot write there, `up` says so after 10 s and runs on.
