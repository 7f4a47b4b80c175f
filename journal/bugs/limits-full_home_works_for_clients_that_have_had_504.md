# Full home works for clients that have had 504

Found by an independent tester of 0.9.0.

**How it showed.** A home that is sent more than it can save acknowledges next to nothing: it works through writes whose clients have had 504 long before.

**Cause, as the tester read it.** The queue is in the home's sockets, where nothing measures it. `Append::waited` is the time before the batch was sent, so `take_text` in crates/stream/src/writer/text.rs takes a body that is many seconds old for fresh. `Credit` in crates/ingest/src/refer/credit.rs counts only bytes that have been read. A receiver's write that times out frees its place in the window, though its bytes are still ahead of the next one's. This is from reading. What is seen is that writes which got 504 are saved later, while hardly any gets 204.

**Fix.** [One credit for each sender and home](../one-credit.md). A call keeps it until the home answers, and a late answer narrows it if a ping confirms a queue. The home then acknowledged 601 writes a second, the rest got 503, and none got 504.

**Cost.** One more allocation for each batch. A batch that is on its way is no longer withdrawn when its client goes. Under overload a 503 can take the whole 4 s, where a home's refusal gave one after 0.6 s.

**Test.** `tests/bugs/limits/bug_full_home_works_for_clients_that_have_had_504.py`.
