# Which values a prepared statement runs with

**Rule.** Values run only on proof that they are the latest and unused. Whatever could hide later ones counts against them.

| What could hide them | Proof |
|---|---|
| A member was lost | The catalog's roster |
| A standby's node was lost | The upper half of the head's counter, which rises when a seat is lost. The head's format is frozen, and the counter only has to rise |
| A node leaves, or the others do not count it | It first marks the others' values, at each binding if need be |
| A node had no room | It tells how old the youngest values are that it forgot, in 4,096 places by the statement's hash |
| The handle's values have run elsewhere | A run takes their ID from the node that bound them. A leaving node hands its IDs on |

| Option | Why not |
|---|---|
| Keep the values in the store | A put for each binding, users' values in the bucket, and nodes of 0.8.0 would still have to be asked |
| Count each planned stop at a standby as a loss | A roll would fail runs |
| Compare a standby's seats at binding and run | A node that is paused twice leaves them as they were |
| Remember the IDs that have run, and tell the others | Every run would wait for all nodes, and a restart forgets them |
