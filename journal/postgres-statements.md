# How PostgreSQL's port reads a statement

## One parse

The port parsed a query, rewrote the tree, printed it, and had the engine parse that. Testers showed two holes in this: the printer lets a name end its own quotes,
and the port's bound on depth counted other tokens than the parser read.

| Option | Verdict |
|---|---|
| Escape names before printing | Rejected. Strings and double minus signs each had such a patch already, and the printer promises no round trip |
| Put a finished tree in the request | Rejected. A deep tree may be made, copied and dropped only on the query threads, and requests are copied on the event loop |
| Put the rewriter in the request, as a `Dialect` | Chosen. The engine calls it between parsing and filling in the values, within the query's limits |

The engine's limits on size used to see the printed text, so the rewriter now bounds its own growth. The port's lexer still splits a message at semicolons,
by PostgreSQL's rules, which are those that clients quote for. Where the parser reads a piece otherwise, it finds an open quote or two statements, and refuses it.

## One scope for each statement

The message was the unit of time limits, and only a block was a transaction. Now each statement has its own clock, and the statements up to a `ReadyForQuery`
are a transaction, as in PostgreSQL. 300 random dialogues give the same tags, states and statuses as PostgreSQL 15.

| Question | Choice |
|---|---|
| May a cancel or a time limit end a change? | No. Its client is waiting, and would be told "cancelled" of a commit that may land |
| May the end of its connection? | Yes. Nobody is told anything, and going on could undo later work |
| How is that end seen behind unread messages? | By the socket's own hang-up flag. Reading ahead would need unbounded memory, and a second descriptor would halve the connections that a node takes |
| Does `default_transaction_read_only` hold for the rest of its message? | Yes, as it did before. In PostgreSQL it starts with the next transaction |
