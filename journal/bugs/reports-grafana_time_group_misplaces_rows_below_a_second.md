# Grafana's buckets below a second took their neighbours' rows

- **Found by** a tester of 0.8.1.
- **Showed as** two buckets in five with a reading too many or too few, at 100 ms.
- **Cause.** `extract(epoch …)` is a float, and 1740787200.6 / 0.1 is just below a whole number.
- **Fix.** `mend/epochs.rs` plans the form as `date_bin`. Owners, rollups and courses then know its buckets too, which mends `reports/grafana_time_group_is_no_bucket`.
- **Cost.** None. Other arithmetic on those seconds is still in floats.
- **Tests.** Those scripts, and `tests/clients/postgres/test_local_times.py`.
