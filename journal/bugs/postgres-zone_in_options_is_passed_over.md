# A time zone in a connection's options was passed over

- **Found by** an independent tester of PostgreSQL's protocol.
- **How it showed:** `options=-c TimeZone=Europe/Oslo` gave days in UTC.
- **Cause:** options were merged with the start-up parameters before JDBC's zone was left out.
- **Fix:** only a zone that comes as JDBC's does, as a parameter beside `DateStyle`, is passed over.
- **Cost:** a client that asks for another zone as it connects is now refused.
- **Test:** `tests/bugs/postgres/bug_zone_in_options_is_passed_over.py`, and `tests/clients/postgres/test_dialogues.py`.
