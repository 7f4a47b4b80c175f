# A lost reel from after a delete costs the whole undelete

- **Found by** an independent tester of backups and repairs. 0.8.0 brings the rows back, with wrong figures in the cut bucket.
- **It shows** as an undelete that names the reel and brings back no row, each time. `repair --accept-loss` calls the bucket sound.
- **Cause.** One closed bucket of a rollup needs all of the database's reels since the delete. If one is lost, the raw rows are thrown away with the figures.
