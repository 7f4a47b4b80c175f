# `inherit --now` erased nothing

Found by an independent tester of the core. `tests/bugs/past/bug_final_inherit_erases_nothing.py` shows it.

**How it showed.** Under its database's pending period, the command said that it was final, and a restore had the old rows. 0.8.0 has it too.

**Cause.** The table inherited the stored period, which was no shorter than its own.

**Fix.** The same entry first gives it the pending period, for good.

**Tests.** The script.
