# A source that went away was reported as a change

- **Found by:** the rehearsal's tester, when the rehearsed cluster was stopped midway.
- **Symptom:** "catalog, after going back: it fails", with the exit status 1.
- **Cause:** queries knew a failure of the source from the release's own. The steps did not.
- **Fix:** such a step could not be compared, which gives 2. It costs nothing.
- **Test:** `what_could_not_be_compared_does_not_pass`, in `tests/cluster/rehearsals.rs`.
