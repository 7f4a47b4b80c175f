# Old retained message is saved as a new reading

Found by an independent tester of 0.9.0.

**How it showed.** Under each new client ID, `subscribe` saves old retained messages again: as readings of this moment, or over their corrections.

**Cause, as the tester read it.** src/client/subscribe/broker.rs, `Session::take`, subscribes with `RetainForwardRule::OnNewSubscribe`, and drops the flag `retain` that marks such a copy. json.rs `row` and lines.rs then date it by `arrived`.

**Attempts.** None yet.

**Test.** `tests/bugs/leads/bug_old_retained_message_is_saved_as_a_new_reading.py`.
