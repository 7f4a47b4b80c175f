# Old retained message is saved as a new reading

Found by an independent tester of 0.9.0.

**How it showed.** Under each new client ID, `subscribe` saves old retained messages again: as readings of this moment, or over their corrections.

**Cause.** src/client/subscribe/broker.rs, `Session::take`, subscribes with `RetainForwardRule::OnNewSubscribe`, and drops the flag `retain` that marks such a copy. json.rs `row` and lines.rs then date it by `arrived`.

**Fix.** A message that the broker marks as its retained copy is set aside. Sparkplug's `STATE` is passed over as before.

**Not chosen.** Saving one whose point has no value would bring back a deleted row. Asking for none would drop them without a trace.

**Cost.** At a first start, the retained messages are in the table of rejects and not in rows.

**Test.** `tests/bugs/leads/bug_old_retained_message_is_saved_as_a_new_reading.py`.
