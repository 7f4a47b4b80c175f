# A full home parsed and logged writes that nobody waited for

Found by the engineer who ran [the roll on 150 machines](../roll-on-150-machines.md). A batch says how long its client had waited when it was sent, and so not how long it then lay in a socket.

## Fix

Each batch also names the oldest one that its receiver still waits for. The home now lets its sockets be read once more before it parses a text, and looks again before it cuts a slot. It refuses a batch that a later one has passed.
That needs no clock and no message. Comparing the receiver's clock with the home's would have refused good writes after a step of either. Asking the receiver costs a full home more than a small write does.

It costs each referred write one more turn of the event loop. A batch with no later one behind it is still served, and the bytes arrive in any case. The gain was not measured on one-core machines.

## Tests

`a_text_is_not_parsed_if_the_one_behind_it_shows_that_it_was_given_up` and `a_batch_gets_no_slot_once_a_later_one_shows_that_it_was_given_up`.
