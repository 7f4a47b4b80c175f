# One hung request to S3 fails writes

Script: `tests/bugs/reports/bug_one_hung_request_to_s3_fails_writes.py`. Found by a tester who compared the code with AWS's advice.

One put of a catalog entry that S3 left unanswered gave 503 to writes with new columns, and one such get held a query for 10 s. A single endpoint
got the whole time that a stalled transfer is allowed, and only the puts of slots were ever sent twice.

## Fix

The S3 client uses the slots' `Hedge` for every get, listing and small conditional put, until the head of the answer has come. The copy goes after 1 s, or four
times the usual, and for one request in ten at most. Copying in `Bucket` would have been simpler, but that cannot tell a hung get from a long one, and would fetch
large segments twice. Other puts and deletes are not copied, since the copy that loses could undo a later request. A body that stalls halfway still waits 10 s.

## Tests

The script, and `only_a_request_that_can_take_effect_once_is_sent_again_while_it_hangs`.
