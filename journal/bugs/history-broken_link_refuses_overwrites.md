# Overwrites got 503 while a link was broken

Script: `tests/bugs/history/bug_broken_link_refuses_overwrites.py`. Found by an independent test of the fixes to the log and the write
path. It was a regression of [the fix for late writes](known-write_after_its_504.md), and was never released.

## How it showed

With the link between a node and a stream's writer cut, new points went through a peer, but an overwrite got 503 after 4 s.
[A slow link](history-slow_link_refuses_overwrites.md) did the same.

## Cause

Three mistakes, in the question that a writer asks about a contested batch.

1. It went straight to the receiver, though the batch had come through a peer.
2. It had 250 ms, however slow the link.
3. A refused batch's points stayed among those that were written. So each new copy was contested by the one before, for ever.

## Fix

1. After 50 ms of silence the writer also asks through three peers, with the new message `Relay`. The first answer counts. Each
   answer is given after the question was sent, which is all that the first fix's argument needs.
2. The patience is twice what the client has already waited, from 250 ms to 1 s. The batch carries that time, so the writer keeps no state.
3. A contested batch's points are *undecided* until its slot is cut. Meanwhile they contest every later batch that shares one, since
   that may be a late one. They are noted only if the batch passes.

The third alone lets a single overwrite through, on its second copy. The others are for a point that several nodes keep writing.

## Cost

- A contested batch's rows take a second hash-table insert. That includes bulk loads that outrun the fingerprints, and is unmeasured.
- A receiver that falls silent with a contested batch can hold its stream up for 1 s, where it was 250 ms.
- `Relay` needs no level. Like the question, it goes to no member of 0.4 or 0.5.

## What is left

A slow receiver's contested batch still holds up the later slots of its stream, for one round trip. Setting it aside, with all that shares a
point with it, would end that. It was not built, since retirement and the bound on slots in flight count on one order.

## Tests

The script, `racing_overwrites_are_saved_though_the_writer_cannot_call_their_receiver` in `crates/shard/tests/shard/streams.rs`, and
`a_contested_batch_is_a_rival_until_it_is_refused` in `crates/stream/src/writer/late.rs`.
