# A console served over TLS sent the token to nodes in clear

Found by reading the console's code.

**How it showed.** A page served over TLS asked each node for its traffic at the node's advertised URL, with the token, even if that began with `http:`.
Browsers block most such requests as mixed content, but not those to loopback addresses.

**Cause.** Only the failover had the check.

**Fix.** It is in the one function that sends the token.

**Cost.** The page has no traffic figures for such nodes, and says that it cannot reach them.

**Tests.** "a page that came over TLS sends the token to no node in clear" in `tests/console/console.test.js`.
