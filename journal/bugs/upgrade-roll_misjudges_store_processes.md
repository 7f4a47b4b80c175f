# A roll misjudged the store's processes

Script: `tests/bugs/upgrade/bug_roll_misjudges_store_processes.py`. Found by a second reader of the roll's code.

| How it showed | Cause | Fix |
|---|---|---|
| Two processes were down at once | If the question before a restart failed, the old run was taken for the new one | The last answer stands in for a missed one |
| The last process exited just after its restart, and the roll passed | Each was watched only while later ones restarted | The last is watched for a window |
| "Turned back" left some on the release | Only this command's restarts counted as on trial | So does any process that runs the release |

**Cost.** One more window in a judged roll. **Test.** The script.
