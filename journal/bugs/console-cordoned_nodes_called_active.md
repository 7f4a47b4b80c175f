# Cordoned nodes were called active

- **Found by** an independent test of the console.
- **It showed** as "4 nodes active" with two cordoned, also in `upgrade status`.
- **Cause.** Both went by `state` alone.
- **Fix.** Both go by `off_duty` too.
- **Test.** `tests/console/truth.test.js`.
