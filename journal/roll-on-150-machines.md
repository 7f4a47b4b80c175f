# A roll, a raise and a lost zone on 150 machines

## The question

[The last run on 150 machines](zones-on-150-machines.md) stalled for 4 s at the end of a roll and at the raise, and for 5 s in a lost zone. 150 processes on one machine show none of that:
their packets take no time, a busy node borrows the cores of idle ones, and all share one queue for the cores when a zone goes. So one machine cannot say:

1. Whether those stalls are still there after the changes to [homes](homes-parse-all.md), [the store](store-outsiders.md) and [liveness](slow-is-not-dead.md), and what each waits for.
2. Whether a true `upgrade roll` from 0.8.1, which restarts 25 nodes at once, fails a request under the Brightwater mix and a storm of 5,000 columns a second.
3. Whether a node that sleeps for 90 s through the raise gives a wrong answer.

| Machines | Why no fewer |
|---|---|
| 150 nodes of one core, in three zones, 3 ms apart | It is the customer's cluster. The number of homes, the relays and the width of a step follow from it |
| 6 store processes of 4 cores | The store's waits show only with more than three |
| 1 machine of 8 cores for the load and the roll's command | The tool takes about three |
