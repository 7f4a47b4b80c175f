# Single sign-on

## The problem

People had to be given tokens of the cluster's own, which outlive their jobs. An issuer's token is in no catalog, yet every check of a grant looked its token up there.

## Where a group is stored

Only the last was built.

| Option | Against |
|---|---|
| A record with a body of its own | A drop, an undrop, a standby's withdrawals and a rejoin would each have to learn of it. A drop that forgot groups would hand the next tenant of that name to them |
| A token with a term that older releases do not know | It needs no level, but 0.8.1 would list groups as tokens, and no lowering would name them |
| **A token's body under a row of its own, with a hash that comes from the name** | Chosen. The hash begins with 16 fixed bytes, so no secret leads to it |

A `Permit` of such a person holds the names of the groups, and gathers their grants from whichever catalog it is asked about. So running queries end with a grant by the same code as a token's.

Two paths send a token's hash to another node, and do without it here. A query is not referred. A writer does not check the token again, so a write that has passed its last check when a grant is taken is still saved.

## The library

| Option | Against |
|---|---|
| `openidconnect` | Made for the browser's flow, which a database does not take part in. Not tried |
| `jsonwebtoken` 10.4 to 12 | They switch on `derive` in `zeroize`, and their backend switches on the defaults of `aws-lc-rs`. DataFusion is built on both, through `object_store`, so all of it would be built anew |
| **`jsonwebtoken` 10.3, with a provider of 50 lines on the `aws-lc-rs` that TLS uses** | Chosen. It also leaves out HMAC, so a public key can never pass for a shared secret. A header with a member of its own that is no string is refused |

When the features next change anyway, take the newest release with its own backend, and delete `signatures.rs`.

The library would judge `exp` by the machine's clock, with a minute's leeway. It is judged by the cluster's clock in its place, as a scoped token's is.

## Keys

A token whose key is unknown may be the first after a rotation, or forged. To refuse it at once would make Telegraf drop a batch. To fetch for each would let anybody load the issuer.
So it waits for a fetch that began after it came, and a node makes at most one a second. A forged token therefore takes up to a second to get its 401.

Keys are not stored. A node that starts while the issuer is away answers such tokens with 503, and serves all others.
