# Deletes before a raise ended an undo

- **Found by** an independent tester of the fixes, before their release.
- **It showed** when one more final delete followed 20,000 that the new past had recorded.
- **Cause.** The janitor shortened the past at that count.
- **Fix.** It no longer does.
- **Test.** `rolling/deletes_before_the_raise_end_undo`.
