# A reader could keep what it read out of the access log

- **Found by:** the manual's writer, by reading.
- **Symptom:** `/* with password */ SELECT * FROM other.public.t` was logged as `/* [hidden]`, and a long comment pushed the query past the cut. Nothing else named `other`.
- **Cause:** all that followed the word for a password was hidden, and only the text told of other databases.
- **Fix:** only the quoted password is hidden, and each other database that a query opens has a line of its own. It costs one allocation a query while the log is on.
- **Test:** `a_client_can_forge_no_line_and_no_address_and_leaks_no_secret`, in `tests/cluster/access_log.rs`.
