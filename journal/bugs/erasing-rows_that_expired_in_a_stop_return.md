# Rows that expired during a stop came back under a longer retention

- **Found by** a tester of 0.8.1. The docs admitted it.
- **Showed as** a row that queries had ceased to show after a reboot, and showed again once the period was lengthened.
- **Cause.** After a reboot, queries follow the new time at once. A longer period makes final what had expired by the recorded
  time, which does not follow until the jump has stood.
- **Fix.** The door refuses an order that lengthens a period, with 409, while those two times differ. All ports' orders pass there.
  Making the rows final by the queries' time was rejected: if the clocks are wrong, the very order that is meant to save rows would destroy them.
- **Cost.** After a stop across a reboot, lengthening takes `POST /api/clock/confirm`, or waiting as long as the stop, 6 hours at most.
- **Test.** `erasing/rows_that_expired_in_a_stop_return`.
