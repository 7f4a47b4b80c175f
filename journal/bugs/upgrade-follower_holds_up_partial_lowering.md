# A follower held up a lowering to a level that has followers

- **Found by** the tester of the promises.
- **It showed** as a lowering that waited for "requests that began earlier" for as long as queries came.
- **Cause.** A follower counts as such a request for all its life, and ended only below the level of followers.
- **Fix.** It ends at any lowering that began after it. Its shard's owner answers for 3 s, and then it starts again.
- **Test.** `upgrade/follower_holds_up_partial_lowering`.
