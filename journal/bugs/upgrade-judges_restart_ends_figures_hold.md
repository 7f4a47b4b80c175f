# A judge's restart ended the hold on a slow release

Found by an independent test, before this round's fixes. `tests/bugs/upgrade/bug_judges_restart_ends_figures_hold.py` shows it.

**How it showed.** The judging node restarted after the last old node had gone. One soak later the hold `figures` had ended and the level
had risen.

**Cause.** The earlier release's figures lived only in the judging process. With none, no rule on latency finds anything, and that counted
as clean.

**Fix.** The judge saves its figures and their questions in the note `BASELINE` as soon as it has them, with the committed level. The next
judge takes them if that level still stands. While an old node is left and no hold rests on them it measures anew, since the note outlives a
rollback.

**Cost.** A new note of at most some 30 KiB, which earlier releases pass over. It needs no level. If every table that was asked about is
dropped, the new questions have no earlier figures, and only clients' requests are compared with the past.

**Tests.** The script, with and without `--control`. `the_stored_form_is_pinned_and_may_grow`.

Storing the figures in the hold was the first idea. It misses a judge that restarts before its third bad window. Keeping the hold whenever
its judge has restarted would keep it after a restart into a sound release too.
