# A lowering made deletes final, and did not say so

- **Found by** the tester of the promises.
- **It showed** as an `undelete` that found nothing after a way back, and as one that was cut off half way.
- **Cause.** The janitor forgot the past as soon as a lowering began.
- **Fix.** The command refuses while a delete can be undone, unless it is given `--forget-past`. That reads the schemas of the tables with a recent erasure. A delete that commits during
  that check is not seen. The janitor waits for the grafts under way, an hour at most.
- **Test.** `upgrade/lowering_makes_deletes_final_unsaid`.
