# A day that was bounded in two clauses had 25 or 19 hours

- **Found by** a tester of 0.8.1.
- **Showed as** a wrong count, where a view began at a date and its reader ended 24 hours later.
- **Cause.** Each clause chose a clock for its dates by their neighbours.
- **Fix.** Dates, and what is made of them, are always local beside a zoned time. A written `TIMESTAMP` as the other end in another clause is refused. See [the design](../local-time-in-one-pass.md).
- **Cost.** Ranges that 0.8.1 read in UTC because of a neighbour are now local.
- **Tests.** The script of this name, and `tests/clients/postgres/test_local_times.py`.
