# Believing only the store

## The problem

The client was `object_store` with a layer that guessed at what the library had left out. A proxy before MinIO showed what that cost:

| Reply | Read as | Result |
|---|---|---|
| A gateway's "404 page not found" | No such key | Replay ended early: 5 of 300 acknowledged rows gone |
| 200 with a maintenance page, to a listing | An empty listing | 100 of 100 rows gone |
| None: a bit flipped in an unsigned body | A good put | 2,000 of 2,000 rows unreadable |
| 404 from a store process that came back without `--peers` | No such key | A quarter of the acknowledged writes gone |

## Options

| Option | Verdict |
|---|---|
| Keep the library, and inspect each body in the HTTP layer under it | Every body is parsed twice, and the library still hides pages and the progress of a body. It also panics on a delete's reply that names an unknown key |
| The AWS SDK | A second HTTP stack, for four kinds of request |
| Four requests of our own, with the library's signer and credential providers | Chosen: about 400 lines, and every conclusion is in `response.rs`, which the simulation can feed too |

A body is now signed with its SHA-256, which every S3 store checks. `Content-MD5` is as widely checked but slower, and the CRC headers are
silently ignored by older stores. The bundled store checks XXH3 instead, once it has said who it is.

A time limit on a whole request failed long listings and large objects on slow links. Now a listing is retried page by page, and a request
ends only when none of its bytes have moved for 10 s.

## Which store answers

Every reply of the bundled store names it. Trusting the first name heard would pick a stray one time in three, so a client polls all its endpoints
and takes the majority's. Without a majority it takes the leading name for the time being, but never that of a lone process. Replies with no name cannot simply be refused,
or a store could not be rolled back to 0.3.0. So the named processes say whether they reach any that has none, and a client that gets such a reply asks them.
That leaves only a stray of 0.3.0 beside a true member of 0.3.0. Requests carry the name too, since a delete that
reached another cluster's store would have been carried out before its reply was rejected.

## Slowing down

Longer back-offs alone do not lower the rate under `SlowDown`: new requests keep coming, and each is still sent a dozen times in its 20 s. So the whole
bucket spaces its attempts. In the test, 1,000 puts offered in 10 s make fewer than 200 attempts.

## A refusal is silence

A node whose clock had jumped stayed ready, though every signed request was refused: its lookups need no clock, and each answer reset the measure of
silence. Measuring reads and writes apart would have taken every node out of service on a full store. Instead a client that has been refused stops using
its channels until a signed request passes.
