# Lost acknowledgements double a long backlog

Found by an independent tester of the fixes.

**How it showed.** If the link to the broker breaks while `subscribe` works off a backlog of over 49,152 messages, it saves every one of them twice.

**Cause.** src/client/subscribe/dial.rs lets the broker send 65,535 messages ahead, but ledger.rs remembers only 49,152 that it has acknowledged. `Ledger::enter` then does not find the first that comes again, throws away all entries, and takes all the rest for new too.

**Fix.** One number, 65,000, is both the window that the broker is given and how many acknowledged messages are remembered.

**Cost.** The broker sends 535 fewer ahead. Mosquitto 2.0.11 passes the window once acknowledgements begin, and more than that many lost ones are still saved twice.

**Test.** `tests/bugs/inlets/bug_lost_acknowledgements_double_a_long_backlog.py`.
