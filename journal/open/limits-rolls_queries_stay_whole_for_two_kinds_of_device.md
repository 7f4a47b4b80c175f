# A roll's queries stay whole for two kinds of device

Found by an independent tester of the fixes.

**How it showed.** A roll's test queries are not narrowed at all if a table's devices have different tags, so they can still overload an idle cluster.

**Cause, as the tester read it.** `Subject::narrowed_tags` in src/upgrade/questions.rs leaves a tag free if one of the 16 series lacks it. Here that is every tag, and nothing counts the values of the narrowed question.

**Attempts.** None yet.

**Test.** `tests/bugs/limits/bug_rolls_queries_stay_whole_for_two_kinds_of_device.py`.
