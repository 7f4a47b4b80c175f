# A command turned to a node of another cluster

Found by an independent test, before this round's fixes. `tests/bugs/access/bug_command_turns_to_other_cluster.py` shows it.

**How it showed.** While releases were mixed, `database drop --now` went to a new node's advertised URL, which from that machine was another
cluster.

**Cause.** The URL was taken if it answered `/ready`.

**Fix.** `Client::is_of` reads `/api/cluster` there, and wants the same cluster ID and one node's run in common, since a restored copy has
the same ID. Otherwise the command stays with the node that it was given. A roll checks the same before it reads or saves its state, and
takes no view that has another ID.

**Cost.** One more request while releases are mixed, and before each save of a roll.

**Tests.** The script, with and without `--control`.

The check itself carries the token to the advertised URL, as a roll's test requests do. No release so far says which cluster it is of
without one.
