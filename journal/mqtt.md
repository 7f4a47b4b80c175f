# A subscriber that keeps nothing

**Problem.** MQTT came in only through `mosquitto_sub`, `jq` and `windlass write`, with no link between the broker's acknowledgement and the save.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where it runs | A client. The broker's session is its only state | A source in the catalog: a record, a level and a placement, for what a service manager does |
| Protocol | MQTT 5 | 3.1.1 cannot ask for a window. Mosquitto then sends 20 messages ahead, which is 20 for each synced write |
| Requests | One at a time, with all that has arrived | Several would need the loader's proof that they share no point |
| The form sent | Lines, also for JSON and Sparkplug | Frames: messages differ in their keys, and a batch would be many small tables |
| An acknowledgement after a reconnection | Goes to the old connection's client, and so nowhere | One client throughout: the broker may have given that packet number to another message |
| Bad messages | A table in the same database, saved before the acknowledgement | A file, which a container loses. A topic, which needs a right at the broker |
| Sparkplug data whose birth was missed | Set aside, and a rebirth is asked for | Holding it until the birth: a node also is reborn because its metrics changed, and the aliases would then be wrong |
| Stale aliases | Forgotten at a gap in `seq`, and at a reconnection [unless the broker has kept all](bugs/clients-stop_sets_sparkplug_backlog_aside.md) | Trusting births: they come with QoS 0, so one can be missed |

## Traps

- A broker drops what is larger than the client's stated limit, and tells nobody. So the limit is MQTT's own, and the cluster's refusal sets the message aside.
- A node lists only 100 refused lines. The rest of the batch is sent again from there, and a batch that is too large is halved.
- Two messages in one request could be joined by a stray quote. Each is parsed by itself first.
- The library's `matches` panics on a topic whose first character is not ASCII.
- A session keeps an earlier run's subscriptions, whose messages would go to the new run's table.

The writer of the manual read the first version as a tester, and found four faults. A database at its limit of tables had no room for the bad messages, which stopped the subscriber
at every start. JSON of several devices on one topic, with no `--tags`, overwrote itself. One metric called `time`, or of another device's type, cost its whole row. Those are mended.
A token that may only write cannot learn the table's types, and needs the flags.

A second reader found three more, all mended. A 400 about the request, as for a mistyped database, was blamed on each message in turn, which drained the broker's queue to standard error.
The list of nodes was never renewed, so after a roll only the named node counted as this cluster's. And JSON rows that lacked all their tags overwrote each other.

## The connection, and a model

The library's event loop reads and writes by turns, and that [skipped acknowledgements](bugs/inlets-long_backlog_is_saved_again_over_later_values.md) and
[pings](bugs/leads-subscriber_doubles_rows_after_an_outage_of_the_cluster.md). The subscriber now uses only its packets.

`tests/clients/test_mqtt_model.py` draws backlogs, lost acknowledgements and restarts of the broker, the node and the subscribers from a seed, and compares
every row. `MODEL_SEEDS` names other seeds. Its first run found [a loss in a new fix](bugs/inlets-overlapping_topics_save_messages_twice.md).

## Speed

`tests/clients/time_mqtt.py`: 50,000 messages that wait at mosquitto 2.0.11, until they are counted by a query, with three synced copies. One run, on a busy machine.

| Thousand messages a second | 2 fields | 50 fields |
|---|---|---|
| Lines | 231 | 93 |
| JSON | 150 | 47 |
| `mosquitto_sub` to `/dev/null` | 75 to 84 | 109 to 125 |
