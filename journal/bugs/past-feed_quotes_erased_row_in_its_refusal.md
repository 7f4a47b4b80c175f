# The feed quoted an erased row

- **Found by** an independent tester of the past.
- **It showed** in the 400 of a condition that failed on it.
- **Cause.** The condition ran before erased and expired rows were left out.
- **Fix.** They are left out first.
- **Test.** `past/feed_quotes_erased_row_in_its_refusal`.
