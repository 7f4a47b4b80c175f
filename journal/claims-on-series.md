# Claims on series

## The problem

A 400 makes its sender drop the line. Eleven scripts showed 0.9.0's limit on series giving it to sound lines, or letting too many in. They had one cause: a keeper had one set, which mixed the series that were stored with those that it had
only admitted, and it refused by that set whatever its age.

## The rules

1. A keeper has a *book* of stored series, and *promises* to writes. A write claims places, and reports when it is saved or gives up. A promise without a report ends with a census that began after its time.
2. A line is refused only if the book and its own request fill the limit. If other writes' promises are in the way, it waits.
3. The book must be current. A census that began after the request was sent always is. An older one is if no order has changed the database's edition, no series can have expired, and neither keeper has missed anything.
4. A keeper gives out half of the room until its fellow has heard of that. The survivor of two sets the other's half aside until a census.
5. A request claims for all its lines before it asks for any column, by names and values where there are no IDs yet.
6. A node remembers a series only once it has saved a row that outlasts that memory.

`ledger.rs` is rules 1 to 4 without I/O, and is tested against a model.

## Options

None but the chosen ones was built.

| Question | Rejected | Why |
|---|---|---|
| When is a book current? | Only by a census after the request | A flood would keep a large database counting for ever, and never get its 400 |
| | By each series' last time | The census would read times as well as the index. Three slices of time give a bound with one more scan of the oldest rows |
| What is a series? | Names and values everywhere | Each row would hash its tags' names, and keepers of 0.9.0 go by IDs |
| When does a request claim? | Its asking lines first, and its rows later | Twelve requests that each hold one place and want a thousand wait for each other until all fail |
| A home that needs columns | Hand its claim to the receiver with the text | It can give up at any step, also without a word. So it gives the text back first |
| Two keepers | The write asks both | Neither could tell what the other gave out alone |
| A new keeper in a roll | Let series in while it counts, as 0.9.0 did | They were saved and then refused. It copies its fellow's book instead, in 256 calls |

## The cost

- **Availability.** Where 0.9.0 guessed, a write now gets 503: after a stop of all nodes, until the census has reached its series; and at the limit, from a change of keepers or an expiry until the next census. A large database whose series expire
  all the time may never be sure, so its new series get 503 and not 400 while it is full. With one keeper silent, half of the room can be had.
- **Calls.** A write with new series makes one more, which nobody waits for. One that takes over half of the room, or is refused, waits for a call between the keepers. Stored series cost what they did, but a node asks about them again every 20 minutes if rows expire.
- **Parsing.** In a database with this limit, a body that needs columns is parsed by its receiver, and its waiting lines once more.

## What is left

- A series that has expired or been deleted, and comes back, is let in by a book that still has it. If the other keeper has given its place away meanwhile, the limit is passed by such series. They are counted by the next census, and none is refused.
- Writes that are under way when both keepers are replaced at once can pass the limit.
- While a keeper of 0.9.0 answers, it does so in the old way.
