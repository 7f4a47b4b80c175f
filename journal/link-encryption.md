# Encrypting links with no certificate

## The problem

Rows crossed the network readable unless the operator set up certificates, and anybody on the path could take over a connection once its handshake was
done. Turning certificates on, or changing a secret, took a full stop. There are three kinds of link: node to node, store to store, and node to store, which is HTTP.

## Options

These were compared by reasoning; only the last was built.

| Option | Verdict |
|---|---|
| Noise, or an AEAD of our own over each frame | A new record layer, and none of it helps the HTTP client |
| TLS with a pre-shared key | The natural fit, but rustls has no external PSKs |
| TLS with a throw-away key, and a proof over its exporter | Sound, but reqwest gives no access to the exporter |
| TLS whose listener has an Ed25519 key derived from the secret (RFC 7250 raw keys) | Chosen. One pair of rustls settings serves all three links, with forward secrecy |

The catch is that a public key derived from a secret lets any stranger who connects test guesses offline, which is the fault that the peer handshake had just lost.
So the caller's hello carries a token, also derived from the secret, and the listener shows a key only for a token that it knows. The token also picks the key during a rotation.
Somebody who records a connection can still test guesses, as with an S3 signature.

## Getting there by a roll

| Link | How both ends know |
|---|---|
| Node to node | Two spare bits of the greeting, which 0.3.0 ignores. The proofs cover them, so clearing them on the path fails the handshake. This needs no level, and no connection has to be reopened when that rises |
| Store to store | The store's level. A listener tells TLS from a plain link by the first byte |
| Node to store | A header, sent from the store's level 2 on. It is tried before it is used, since a balancer that speaks only HTTP passes the header and not the TLS. Until an endpoint has once been reached encrypted, somebody who can alter traffic can withhold the offer; certificates close that |

A node with a certificate that meets one without falls back to the keyed form, and never to plain text. It does not fall back from a certificate that is wrong.

## `NEW,OLD`

A caller has one proof to give on each connection, so it calls again with the next secret, and no handshake changed. Release 0.3.0 allowed a comma in a secret, so the
whole text counts as well. Splitting every text at its comma would have turned the tail of a random password into a secret of one or two characters. So the text is split
only if the first part has 16 characters, and the second 16 for nodes or 4 for the store, whose early secrets could be short.

## What a call costs

`cargo run --release -p windlass-peer --example call_cost`, in µs of CPU at both ends together, on a crowded machine:

| Request | Bare socket | A call | Encrypted |
|---|---|---|---|
| 200 bytes | 57 | 84 | 113 |
| 14 kB | 49 | 73 | 93 |
| 100 kB | 70 | 104 | 168 |

A call is one write and one read at each end, as on the bare socket, since frames that are ready together leave in one `writev` and the read buffer holds most batches whole.
Each request still gets a task. Polling its handler in the connection's task would save a few microseconds, but a handler that steps aside for long work would take the connection with it.
