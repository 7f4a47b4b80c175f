# One older node turned the judge off

Found by an independent test, before this round's fixes. `tests/bugs/upgrade/bug_one_older_node_turns_judge_off.py` shows it.

**How it showed.** The first machine came back on 0.3.0. The others then got a bad release unjudged, and the roll passed.

**Cause.** One older node made the roll a roll back for good.

**Fix.** In a roll back, a node must come back with the version of the nodes before it, or the one that it had. Otherwise the roll stops.

**Cost.** Without `--to`, one step of nodes gets the newer release before that shows.

**Tests.** The script, with and without `--control`.
