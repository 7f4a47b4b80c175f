# Final deletes elsewhere ended an undo

- **Found by** an independent tester of the past.
- **It showed** after 20,001 of them in another database.
- **Cause.** The janitor bounded their records by moving the whole cluster's horizon.
- **Fix.** A database is refused more than 100,000 within a window, and the horizon stays.
- **Test.** `past/final_deletes_elsewhere_end_undo`.
