# A standby's nodes had wrong ages and states

- **Found by** an independent test of the console.
- **It showed** as "Up for 20827 d", and a killed node as "left".
- **Cause.** Such nodes never join, and the site does not record why one is gone.
- **Fix.** The age is the process's, and the state is `down`.
- **Test.** `tests/console/sites.test.js`.
