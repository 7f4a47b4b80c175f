# A switch chokes a slow link

Found by an independent tester, a model, with [a script](../../tests/bugs/standby/bug_switch_chokes_a_slow_link.py).

## How it showed

`switch` fills a slow link with its own copy of the feeds, so a standby that kept up falls back by over a minute, and the switch is refused.

The primary has taken 30 MB, and the standby has all of it. The link carries 2 Mbit/s, the primary takes ten short rows a second, and the lag is about a second. In the control the primary has taken 1 MB.

0.8.0 has it too.

## Cause

`bring_reels_ahead` in crates/standby/src/mirror/reels.rs stops waiting after 45 s, but the `Copy` requests that it has dealt out run on in `fetch_and_store`. It takes a reel for 256 KiB, so each is many times the 4 MiB that a batch should have. The slots of each round wait behind their replies, and no round ends within `CAUGHT_UP` for the 25 s of `SWITCH_PATIENCE`.
