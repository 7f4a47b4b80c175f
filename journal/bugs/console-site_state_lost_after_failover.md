# A superseded site showed as healthy

- **Found by** an independent test of the console.
- **It showed** as a green header at a primary whose standby had been promoted, once the page had left its own node.
- **Cause.** Other nodes did not let a page ask `/api/standby`, and any error hid the badge.
- **Fix.** They do, and a badge whose state cannot be had says so.
- **Test.** `tests/console/sites.test.js`.
