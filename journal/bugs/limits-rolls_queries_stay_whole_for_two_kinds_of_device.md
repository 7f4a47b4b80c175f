# A roll's queries stay whole for two kinds of device

Found by an independent tester of the fixes.

**How it showed.** A roll's test queries are not narrowed at all if a table's devices have different tags, so they can still overload an idle cluster.

**Cause, as the tester read it.** `Subject::narrowed_tags` in src/upgrade/questions.rs leaves a tag free if one of the 16 series lacks it. Here that is every tag, and nothing counts the values of the narrowed question.

**Fix.** The first fix left a tag free if any of the 16 series lacked it. Now only those with the same tags are kept. The values are then counted again, and the span is shortened in proportion, which covers a table without tags and a few fast series.

**Cost.** One more query for each large table as a roll begins. Of such a table, only one kind of device is compared.

**Test.** `tests/bugs/limits/bug_rolls_queries_stay_whole_for_two_kinds_of_device.py`.
