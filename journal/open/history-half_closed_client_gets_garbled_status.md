# Half closed client gets garbled status

Script: `tests/bugs/history/bug_half_closed_client_gets_garbled_status.py`. Found by the tester of the fixes to sites and connections.

## How it showed

A client that closes only its sending side gets `TTP/1..1 204` for a status line, if its write comes with `Expect`.

The request and the close reach the node together, for which it is paused. In the control the client closes nothing until it has its answer.

It shows always. Release 0.8.0 answers rightly.

## Cause

The write calls `is_abandoned` (crates/server/src/listener/connection.rs) while `100 Continue` is still in the HTTP library's buffer. That answer takes the
probe's `H` for its own, and sets `Stream::ahead` (socket.rs) back to 0. `Probe::sent` stays 1, so the probe goes on with `TTP/1.`, and the next answer is sent
from its seventh byte.
