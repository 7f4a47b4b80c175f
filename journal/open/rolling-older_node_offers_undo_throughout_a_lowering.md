# A node of 0.8.0 offers an undo throughout a lowering

- **Found by** an independent tester of the core. With only 0.8.0, such a delete says that it is final.
- **It shows** if this release coordinates a lowering, and a node of 0.8.0 takes a delete during it. The answer offers a day, and the rows are lost when the lowering ends.
- **Cause.** Release 0.8.0 makes that offer while there is a horizon, which this coordinator keeps until the lowering's last step (`must_clear`).
