# A step kept the price of an earlier hour

Script: `tests/bugs/answers/bug_step_keeps_price_of_an_earlier_hour.py`. Found by an independent tester of these fixes.

**How it showed.** 240 for 480.

**Cause.** A step holds what its last point has looked up.

**Fix.** A step or a state whose value uses a table of periods is refused again.
