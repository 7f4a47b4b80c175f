# One judge of liveness, and one way to place streams

## The problem

A node runs only beside 0.8.1, at level 94 or above. Yet it carried placement by writers, appeals about a silent writer, and stand-ins for a silent owner, all for
lower levels. At level 94 two services still judged peers, and two remedies ran for a writer that could not put.

## What went

| Part | In its place |
|---|---|
| Dividing, folding, standing streams and reserves | Homes. Until the steward has chosen some, a writer that leaves hands on to the first possible writer |
| Appeals and forwarding between receivers, and stand-ins | Sidelining and detours. 0.8.1 sends neither at level 94, and takes an empty reply for no answer |
| A stuck writer's search for a peer, and its note that it is unfit | `liveness/store.rs`. `Relieve` and `TryStore` are still answered, and the note is still read |
| The detector's own task, evictions and table of detours | `liveness/watch/`, with the service's one way to evict and its one table |

## Did sidelining cover a stuck writer?

Not quite. The first guess was that the asking half could simply go. Two cases were left to it alone:

- **Only slots fail.** Any other large put resets the measure of silence, and the node's own trial passes. A slot that has not settled for 3.6 s now counts as missing the store, whatever the trial says.
- **Half of the members are sidelined already.** That limit protects the rest from their load, but a stream that cannot be written stops its databases. A writer now goes as long as any worker is left.

`a_writer_whose_slots_alone_do_not_land_is_sidelined` has both.

## What was not merged

The watch still has probes and witnesses of its own. They are held back to spare messages, and name their sender and its incarnation, by which a minority gives way and a later
run proves a death. A hearing's probes do neither. Making the watch only appeal to the judges was not tried: it would put a sidelining before the eviction of a killed node.
