# Subscriber doubles rows after an outage of the cluster

Found by an independent tester of 0.9.0.

**How it showed.** After an outage of the cluster, `subscribe` saves thousands of messages twice, since it has let its connection to the broker time out.

**Cause, as the tester read it.** src/client/subscribe/broker.rs, `Session::take`, waits for `room` inside the loop that polls the connection. So once 64 MiB wait, no ping is sent, and the broker drops the connection. The waiting messages are saved all the same, their acknowledgements go nowhere, and the broker sends them again. Each gets a new time of arrival (json.rs, `row`).

**Attempts.** None yet.

**Test.** `tests/bugs/leads/bug_subscriber_doubles_rows_after_an_outage_of_the_cluster.py`.
