# One broken connection left the store's link plain

Found by an independent test, before this round's fixes. `tests/bugs/access/bug_store_link_plain_after_one_reset.py` shows it.

**How it showed.** A node's first TLS connection to the store was closed. It then sent rows in clear for a minute.

**Cause.** Any error of the one trial meant that the link could not be encrypted.

**Fix.** Only an answer means that: bytes that are not TLS, as from an HTTP proxy, or a handshake with another key. Both reach us as
`InvalidData`. After a reset or a timeout the endpoint counts as silent, nothing is sent, and the next request tries again. Also, one
`https` URL in `--store` no longer turns keyed TLS off for the `http` ones.

**Cost.** A proxy that passes the store's offer on, and meets TLS with silence and not with an error, keeps the node from the store. The
node logs that.

**Tests.** The script, with and without `--control`. `crates/blob/tests/keyed_offer.rs`.

Falling back after several resets in a row was weighed and dropped. Any count is a longer fault away from the same leak.
