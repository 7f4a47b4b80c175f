# An independent test of the front door

The question: is there a way in with a token that is expired, forged or meant for another audience, or a change that the access log lacks?
A tester, a model that had written none of this code, ran release builds of 0.9.0 as separate processes, on one busy machine. It found neither. It found three other faults.
The harnesses were throwaway scripts, and the issuer was an imitation over TLS, with RS256.

## The finds

| Find | How to show it | Cause | Now |
|---|---|---|---|
| A stray password reaches the log | Send `CREATE USER u WITH PASSWORD '…'` as SQL, after `/* app=a/b */`, a byte order mark, or `CREATE DATABASE "d";`. It gets 400, and is logged whole | The pattern allows only plain text before the statement, so that no query can hide behind it | The comment and the mark are fixed, and were tried again. The rest is [listed](../docs/known-issues.md), and includes `DO $$ … $$` and a password in `CREATE SUBSCRIPTION` |
| Sparkplug's values are saved under the wrong fields | Stop `subscribe` after a birth. Send 1,050 messages to mosquitto, which keeps 1,000. Send a birth with other aliases, and 232 more messages. Start it, and send 300. All 300 were misfiled, in three runs of three | The 8-bit `seq` is the only sign of a gap within one connection, and here it lines up. With one more message all 300 are set aside, and with a roomy broker all are right | Listed. Asking for a birth after each start would only shorten it |
| A token gets five times its rate | On 9 nodes, with 4,000 points a second for a minute, send bodies of 30 lines with a long string and then 100 lines with 40 numbers. Two runs took 1.16 and 1.15 million points, and logged 0.24 and 0.25 million | A body that is passed to its home is charged by a sample of first lines. With even lines, or on 3 nodes, about 0.24 million were taken | Listed |

## What held

| Subject | Tried | Result |
|---|---|---|
| Keys | A new key, another key under an old ID, a withdrawn one | The first two took effect in a second, and the last in 59 s |
| An issuer that is away | A certificate for another host, a self-signed one, 500, HTML, a hang beside 300 waiting writers, a node's restart meanwhile | Unknown keys got 503. Known keys and the cluster's own tokens went on |
| Open work | Prepared statements, two kinds of cursor, `COPY` both ways, two slow bodies, an export, Flight's reads and loads, `follow`. Each under an expiry, and a group's removal and narrowing | All ended, and no later row was saved |
| Clocks | One node 20 s behind, an hour behind, an hour ahead; a paused store | No expired token passed |
| A standby | Groups, a revocation and limits through a promotion, the old site's return, `rejoin` and a switch | Right at each step |
| Beside 0.8.1 | Six new orders at an old and a new node, then finalizing and lowering | Refused until finalized. A signed token got no grant before or after |
| Every change has a line | 682 changes of five kinds, with 70% of the clients leaving early, under 38 clean restarts and 309 rotations | None lacked its line. 287 said `unknown`, as documented. The counts of writes were exact |
| A full disk | Three nodes on one file, through eight fillings with renames and truncations, twice | Each of 240 queries was there once, beside 20 torn pieces, as documented. Of 9,000 more, each was logged or counted as dropped |
| Other trouble for the log | A pipe that stalls or loses its reader, a held lock, 15,000 bad sign-ins | No write waited, and each refusal was logged or counted |
| Hiding a query | Some thirty texts with `SET`, `GRANT`, hints and odd comments, on three or four interfaces | None ran without its text in the log |
| HAProxy | PROXY 1 and 2, `X-Forwarded-For`, forged headers, TLS, both ports | The client's address. A named proxy that adds nothing lets a client claim one, as documented |
| Limits on 9 nodes | 3,000 series under splits, five kills and three pauses, twice; a rate, with even lines; 3 queries at once | Exactly 3,000 series, and no acknowledged row lost or refused row saved. The rate was within 2% after the first 5 s. Exactly 3 queries |
| Series and future times | Ten ways of writing; after a delete, an undelete and an undrop | Refused by each. An undelete can leave a database over its limit |
| `delete --has-tag` | 206 random deletes and 51 undeletes, with compaction and 20 kills, against a model | 463 answers, all right |
| `subscribe` and `follow` | A roll from 0.8.1, finalizing, lowering and a roll back, with changing aliases. Once with 24 stops of each, once with none | 34,266 messages, all saved rightly and all fed |
| Binary `COPY` from ADBC | 32 values of many types into five kinds of field | With declared types, only a `uint64` over 2^63 was wrong: it turned negative in an integer field. `append` saved raw bits in the ways that are listed |

The log's line for `delete --has-tag` does not name the tag, and that for `--tag` has only the value.

## False alarms

- A Flight read seemed to outlive its token. About 20 MB had already been buffered on the way to the client, and larger answers were always broken off.
- A restarted node never trusted the issuer again. The harness had left the certificate out of its environment.

## Not tried

A real issuer, elliptic curves, the console in a browser, a standby that is far behind at its promotion, rollups under `--has-tag`, limits on a large database, a broker's crash, and binary `COPY` from asyncpg or pgx.
