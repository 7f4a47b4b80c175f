# Clients' own bad lines held the level for ever

Found by an independent test, before this round's fixes. `tests/bugs/upgrade/bug_steady_refusals_hold_the_level_for_ever.py` shows it.

**How it showed.** Once the last old node had gone, a third of writes being refused gave the hold `figures`, although that had always been
so.

**Cause.** The usual share of errors came from the other nodes and from `before.own`, which the judging node never fills.

**Fix.** The fleet's past counts as usual for errors, as it did for latency. See [what is
usual](upgrade-uneven_load_turns_sound_release_back.md).

**Cost.** None.

**Tests.** The script, with and without `--control`.
