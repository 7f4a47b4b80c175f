# `database retain --now` spares a table that has just been set to inherit

- **Found by** an independent tester of the core. 0.8.0 has it too.
- **It shows** while the inheriting can be undone. The command says that it is final, and a restore, the feed and a longer period all show the old rows.
- **Cause.** The stored period of the table is still its own, which exempts it. That keeps its undo, but nothing says so.
