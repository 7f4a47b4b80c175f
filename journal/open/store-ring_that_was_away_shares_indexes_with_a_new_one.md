# A ring that was away serves beside the ring that has its indexes

- **Found by** an independent tester of the store. 0.8.0 has it too.
- **It shows** if a loss is accepted without the second ring, the store grows by other machines, and the old ring starts. All nine processes are ready, and about a quarter of the puts go to the old ring and are lost with it.
- **Cause.** Both rings have generation 1 in the same slots, and `learn` takes the address of whichever greeted last. `forks_from` sees no fork unless a seat has passed.
