# Refusals for the level turn a sound release back

Found by an independent tester, a model, with [a script](../../tests/bugs/upgrade/bug_refusals_for_the_level_turn_sound_release_back.py).

## How it showed

A client that keeps asking for a feature of the new level has a roll reject a sound release, so the level that it waits for never comes.

Before and during a roll from 0.7.0, one query in ten at each node is a `CREATE VIEW`, as from a set-up job that retries until the upgrade is done. It gets 400 until the canary runs, and 503 from then on. In the control that statement is one which always gets 400.

0.8.0 has it too.

## Cause

The refusal "needs feature level" has the status 503, and crates/roll/src/figures.rs counts every status from 500 on as a failure, of which crates/roll/src/judge.rs allows 1%.
