# A delete went by a clock that its node doubted

- **Found by** an independent test of the stated limits.
- **It showed** as the newest rows erased by `time < now() - 5m`, with the clocks 10 minutes ahead.
- **Cause.** `now()` was the wall clock whenever the store's agreed.
- **Fix.** Such a delete is refused while a jump that is no stop is in doubt. Going by the count would erase too much of `time > now() - 5m` after a sleep.
- **Test.** `admitted/delete_goes_by_clock_that_node_doubts`.
