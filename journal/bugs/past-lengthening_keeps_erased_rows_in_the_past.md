# A longer period kept erased rows in the past

- **Found by** an independent tester of the past.
- **It showed** when it followed `retain --now` at once.
- **Cause.** The scrub went by the present period.
- **Fix.** It goes by the shortening's fixed bound. See [the design](../what-is-gone.md).
- **Test.** `past/lengthening_keeps_erased_rows_in_the_past`.
