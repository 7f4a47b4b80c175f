# Long backlog is saved again over later values

Found by an independent tester of 0.9.0.

**How it showed.** After a long backlog, `subscribe` drops acknowledgements, so its next clean start saves old messages again over their corrections.

**Cause.** src/client/subscribe/broker.rs, `Message::acknowledge`, throws away the error of `try_ack`. The channel holds 131,070 requests, and rumqttc writes one acknowledgement for up to nine packets that it reads. That mosquitto sends past the Receive Maximum once acknowledgements begin, and nothing but bytes holds the subscriber back, so the channel fills. Of 250,000 messages, the broker's log showed 201,485 acknowledged.

**Fix.** The subscriber has its own connection, and uses only the library's packets. Its writing half waits for nothing but the broker. A message keeps its room until its acknowledgement is written, so that queue is bounded and never refuses.

**Not chosen.** Waiting for room in the library's channel deadlocks with its loop, which must be polled to empty that channel and then also reads.

**Cost.** About 250 lines for the connection and the reading of a PUBLISH.

**Test.** `tests/bugs/inlets/bug_long_backlog_is_saved_again_over_later_values.py`.
