# A message gets 40001 after its change has committed

Script: `tests/bugs/postgres/bug_message_gets_40001_after_its_change.py`. Found by a tester of the clients, by comparing the port with InfluxQL.

An `UPDATE` and two queries went in one message, and the store paused after the first. The client sent the message again, as 40001 asks, and the counter
rose twice. The session counts changes only within an explicit transaction.
