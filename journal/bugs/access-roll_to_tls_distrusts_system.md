# A roll that turned TLS on trusted no certificate

Found by an independent test, before this round's fixes. `tests/bugs/access/bug_roll_to_tls_distrusts_system.py` shows it.

**How it showed.** The first node came back with a certificate that the system trusts, and was rejected as not ready.

**Cause.** A client whose first URL was `http` was built with no roots, to save loading them, and was then used for every node.

**Fix.** The scheme of each request chooses between two HTTP clients. The one for `https` is built when first needed, so plain commands
still load nothing. See also [the token and TLS](access-roll_sends_token_in_clear.md).

**Cost.** None.

**Tests.** The script, with and without `--control`.
