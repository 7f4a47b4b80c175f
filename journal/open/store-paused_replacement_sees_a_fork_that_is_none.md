# A paused replacement sees two histories where there is one

- **Found by** an independent tester of the store. 0.8.0 does not have it.
- **It shows** in a store that has once accepted a loss, if a replacement is paused while its neighbours retire into a new ring. It answers 503 until it is restarted.
- **Cause.** `goes_on_from_a_loss` holds for every empty replica of a group that has had an era, and `loss_in_era` then lasts for the run.
