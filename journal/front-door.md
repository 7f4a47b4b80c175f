# One front door

## The problem

Tokens, rights, the queue for writes, room for connections and audited commits were private to the HTTP crate, and took its headers.
PostgreSQL's protocol and SQL statements that change something need all of them.

## Options

| Question | Options | Choice |
|---|---|---|
| What does a write take? | Its bytes; or a trait for its connection | The trait `Sender`. Admission leaves a body in its socket until its turn is near, and asks at the last moment whether the client is still there. Bytes allow neither. It is generic, so no call is boxed |
| How are refusals sorted? | A new enum; or HTTP's statuses | The statuses, since the promises are worded in them. Other protocols translate |
| One error type? | The door's, with `axum` as a dependency; or a second in `server` | A second. It costs six one-line constructors, and keeps the door free of any server's library |
| Whose are the connection slots? | Each protocol's own; or shared | Shared, behind the trait `Occupant`, because they stand for the same memory and descriptors |

It was a move. Of the 150 scripts in `tests/bugs/access` and `tests/bugs/clients`, 149 held afterwards, and one lacked the binary that it
needs. Its cost was not timed by itself. The release build's profile knows functions by their crate, so it must be recorded again.
