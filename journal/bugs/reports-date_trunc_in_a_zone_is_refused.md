# `date_trunc` with a zone was refused

- **Found by** a tester of 0.8.1.
- **Showed as** 400 for the form by which dashboards on PostgreSQL get local days.
- **Cause.** DataFusion's function takes two arguments.
- **Fix.** It is respelt as `date_trunc(unit, tz(time, zone))`.
- **Cost.** None.
- **Tests.** The script of this name, and `tests/clients/postgres/test_local_times.py`.
