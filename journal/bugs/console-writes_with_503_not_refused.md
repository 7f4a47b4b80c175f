# Writes that got 503 counted as acknowledged

- **Found by** an independent test of the console.
- **It showed** as "0 writes refused" and a time of acknowledgement at a standby.
- **Cause.** Only answers below 500 were refusals, and every answer had a latency.
- **Fix.** A write is either acknowledged, with a latency, or refused.
- **Test.** `tests/console/sites.test.js`.
