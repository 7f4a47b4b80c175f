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

## Parameters' types

They were guessed in three ways: by a type checker of the port's own if the client asked, by the word before the placeholder if not, and otherwise left as text.

| Option | Verdict |
|---|---|
| More cases in that checker | Rejected. It would have to know scopes, coercion and every function |
| DataFusion's own inference | Rejected without a trial. It gives a placeholder the type of the other operand, which is wrong for `time + $1` |
| Probes | Chosen. The port finds only which expressions a parameter meets, and wraps them in a mark. The engine plans that, and says their types after coercion |

A change is asked as a query over its tables. An `INSERT`'s columns come from the catalog, so a token that may only write gets their types too. A client that does not ask
pays for the plan only if one of its untyped values could be more than text. If the question cannot be planned, what meets a column stays text.

Matching a prepared statement's columns by name alone failed: two parameters that are both NULL give two columns one name, and then all are renamed. So a text
that lists its columns goes by place, and only one with a `*` by name.
