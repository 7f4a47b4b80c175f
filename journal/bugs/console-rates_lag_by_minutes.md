# A database's rates lagged by minutes

- **Found by** an independent test of the console.
- **It showed** as 62 queries a second for 300, below a light writer.
- **Cause.** They were the nodes' fading means. The order went by shares, and the only writer has all of the writes.
- **Fix.** The page takes rates from the totals of the last 10 s, and orders by the time that requests take. It says that refusals are those of running nodes: they still fall when one leaves, since no node keeps another's.
- **Test.** `tests/console/truth.test.js`.
