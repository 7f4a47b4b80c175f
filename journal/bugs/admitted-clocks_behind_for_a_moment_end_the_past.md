# Clocks that were behind for a moment ended the past

- **Found by** the history checker: `windlass-check --nodes 5 --seed 462861076 --faults kill-writer,kill-all,pause-writer,lost-objects,all-clocks-wrong,lost-objects`.
- **It showed** as 410 for cursors that were 25 s old, 5 s after clocks had been mended that were 400 days behind. Lost objects were blamed at first, since they were the fault
  in force. The script shows the rest: no earlier delete could be undone, and a restore to an earlier time gave a later state.
- **Cause.** The cuts that follow writes were dated by the time for tokens, which believes a jump back. All other cuts were not. So the catalog recorded a setback, the newest
  era had the say, and its cuts of 400 days ago passed for older than the window. Release 0.8.0 gives the wrong restore too. The horizon's jump is certain only since eras
  were introduced, so that part is a regression of [the fix for skewed clocks](load-restores_to_one_time_differ_under_small_skew.md).
- **Fix.** Every cut is dated by the time that doubts a jump back. That alone leaves a jump that has stood, and a writer of 0.8.0. So a cut also lapses only if no older era
  has a cut within the window, a search passes over dates from before its era, and a time that two eras both cover is refused unless the newer has a cut near it.
- **Cost.** After clocks were ahead by less than the window, the past is kept for up to that much longer. One more search of the log for each setback within the window.
- **Tests.** `admitted/clocks_behind_for_a_moment_end_the_past`, and `restores::dates`.
