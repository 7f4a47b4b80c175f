# A bound divisor of a cast integer kept the fraction

Script: `tests/bugs/postgres/bug_bound_divisor_of_cast_integer_keeps_fraction.py`. Found by an independent tester of the clients.

**How it showed.** A report by shift had 24 groups for 3.

**Cause.** A parameter was `numeric` if `extract` or the like stood anywhere in what it met.

**Fix.** Only the parts that give the value count.
