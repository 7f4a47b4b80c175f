# Subscriber doubles rows after an outage of the cluster

Found by an independent tester of 0.9.0.

**How it showed.** After an outage of the cluster, `subscribe` saves thousands of messages twice, since it has let its connection to the broker time out.

**Cause.** src/client/subscribe/broker.rs, `Session::take`, waits for `room` inside the loop that polls the connection. So once 64 MiB wait, no ping is sent, and the broker drops the connection. The waiting messages are saved all the same, their acknowledgements go nowhere, and the broker sends them again. Each gets a new time of arrival (json.rs, `row`).

**Fix.** Pings go out from [the writing half](inlets-long_backlog_is_saved_again_over_later_values.md), while reading is held back. After any other loss of the connection, a ledger of packet numbers and hashes knows the messages that come again, and only acknowledges them. It passes over nothing after the first that it does not know, so no old value lands on a newer one.

**Not chosen.** Dropping a lost connection's waiting messages loses them if the broker has crashed, and does not help the request that is under way.

**Cost.** 16 bytes for each of the last 65,000 messages and those that wait. If more acknowledgements than that are lost, or the broker takes the lowest free number, some messages are still saved twice.

**Test.** `tests/bugs/leads/bug_subscriber_doubles_rows_after_an_outage_of_the_cluster.py`. Also the tests in `ledger.rs`.
