# Running store cannot be given a certificate

Found by an independent tester of 0.9.0.

**How it showed.** A running store cannot be given certificates one process at a time, no page says so, and the process that has one blames the secret.

**Cause, as the tester read it.** `Tls::load` in crates/store/src/tls.rs uses either the certificate or the keys from the secrets, on both ends of a link, and `Tls::accept` then takes no plain connection. The links between nodes take both.

**Attempts.** None built. A process with a certificate would have to take plain and keyed links too, until a new setting ended that, since nodes reach it by `http://` meanwhile. The manual now gives the steps with a stop.

**Test.** `tests/bugs/manual/bug_running_store_cannot_be_given_a_certificate.py`.
