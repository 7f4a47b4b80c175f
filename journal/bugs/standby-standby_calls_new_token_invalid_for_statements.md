# A standby called a new token invalid

- **Found by** an independent tester of the standby.
- **How it showed:** statements got 401, so clients did not go on to the primary.
- **Cause:** the token was looked up in a cut that was older than the request.
- **Fix:** an unknown token waits for a later cut, or gets 503. That holds on every port, also where a client signs in before its statement. A superseded site gives 503.
- **Cost:** a wrong token waits about a second at a standby.
- **Test:** `tests/bugs/standby/bug_standby_calls_new_token_invalid_for_statements.py`.
