# Eleven things that the console showed wrongly, or not at all

- **Found by** a tester who used it in Chromium as an operator would. None lost data.
- **Tests:** `tests/console/operator.test.js` and `sites.test.js`, in Chromium.

| It showed | Cause | Fix |
|---|---|---|
| A database with two long queries as idle | A node counts a query's time when it ends | The page adds the running queries' seconds, and has a column for that load |
| Two counts of tables | `/api/cluster` left out views and tables without time | It has `other_tables` |
| No refusals by database at a standby or a superseded site | Such a site refuses before it looks at the token or the database | `Door::count_turned_away`, for a token that the node knows to have the grant |
| A standby's restarts as failures | A seat is only up or not | The page asks the node, whose `/api/traffic` has `draining`. A new state in the standby's head would have needed a level |
| One jumping line for rows grouped by an integer | Numbers were never labels | An integer is one if it tells apart the rows of one time, and repeats |
| A view as unordered rows | It was taken for a table without time | It goes by whether there is a column of times |
| "Up for" from 0 after a switch | It went by the join | It goes by the process |
| "database not found: " | The picker's value is empty then | The page names the database |
| A finished lowering as a pending raise | Nothing said from what level | `lowered_from` |
| A green badge at a site that is cut off, and the reason in a tooltip | | The header has the reason, and warns |
| No mark on a query node; badges of 3.8 to 1 | | A badge; darker tones |

**Cost.** At a standby the page makes one more request a second to each node. A page that is opened after a standby's node began to drain still calls it down, since it has no URL for it.
