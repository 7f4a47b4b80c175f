# A roll sent the token in clear

Found by an independent test, before this round's fixes. `tests/bugs/access/bug_roll_sends_token_in_clear.py` shows it.

**How it showed.** With `--url https://` at a proxy before plain nodes, the operator's token crossed plain links over 100 times.

**Cause.** The roll asks each node at its own URL. Only `best_informed` checked the scheme before it turned to another node.

**Fix.** The rule is now in `Client::request`, which every request passes: a client that began with `https` puts the token on no other URL.
A roll cannot work without it, so it stops before its first step, or after a node has come back without TLS, and names the `http` URL to
pass. A judging node with a certificate leaves plain members out.

**Cost.** Behind a proxy that ends TLS, and to turn TLS off, a roll must be given a node's `http` URL.

**Tests.** The script, with and without `--control`.

Sending no token and carrying on was the other choice. Every test request would get 401, and a sound release would be turned back.
