# A standby showed the primary's roll as its own

- **Found by** an independent test of the console.
- **It showed** as "Restarting node2" where no node restarted.
- **Cause.** The roll is in the catalog, which a standby copies.
- **Fix.** The card says whose roll it is.
- **Test.** `tests/console/sites.test.js`.
