# Each stop of the subscriber set Sparkplug's backlog aside

Found by the writer of the manual. Births lived only in memory, and counted only on the connection that they came by. So all that waited at the broker during a stop had aliases that nobody knew.

| Option | Outcome |
|---|---|
| Read the backlog by the next birth | Rejected: a node is also reborn because its aliases changed |
| Leave births unacknowledged | Rejected: MQTT wants acknowledgements in order |
| Write the births after each request | Rejected: they can take megabytes, and messages that come again after a crash would need telling apart |
| Write them at a stop, and remove the file before the next acknowledgement | Chosen |

A birth outlasts a connection if all since then came with QoS 1, the broker has kept the session, and the next message has the next number and no earlier timestamp. After a crash the backlog is still set aside.
A broker that drops exactly a multiple of 256 messages, with a birth among them, would go unnoticed, as it would within one connection.

Tests: `births_outlast_a_connection_only_if_the_broker_has_kept_all_that_followed` and `test_sparkplug_asks_for_the_births_that_it_missed`.
