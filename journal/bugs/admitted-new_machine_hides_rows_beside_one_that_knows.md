# A new machine hid rows beside one that knew of the jump

- **Found by** an independent test of the stated limits.
- **It showed** as live rows missing from answers, with every clock 500 s ahead.
- **Cause.** The new machine took the jump for a stop, and the member that knew better did not say so.
- **Fix.** That member marks `cluster/time`, in a last byte that older releases pass over. Whoever reads the mark doubts the jump too.
- **Test.** `admitted/new_machine_hides_rows_beside_one_that_knows`, and `a_new_machine_takes_the_word_of_one_that_knows_a_jump_from_a_stop`.
