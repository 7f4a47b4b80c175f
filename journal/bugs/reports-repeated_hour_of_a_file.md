# The loader guessed which pass of a repeated hour a row was of

Scripts: `reports/repeated_hour_in_two_files_overwrites_itself`, `reports/csv_sorted_by_local_time_loses_repeated_hour`.

- **Found by** a tester of 0.8.1, with a logger's hourly files and a meter's export.
- **Showed as** exit 0, with the second pass saved over the first.
- **Cause.** Every row was of the first pass until its series stepped back, whether or not it ever did.
- **Fix.** The survey divides each series' rows before anything is sent, by the table in `docs/loading-files.md`. If the file does not
  show how, it is refused, and `--repeated-hour` says it. That also mends a file that begins in the second pass, a sparse series in a
  file that is in the order of time, and unsorted rows.
- **Options.** Taking the first of each pair for summer time is right for that meter, but `ORDER BY` leaves ties in any order, so it takes the
  flag. Refusing every series with one pass would refuse a year's export of a logger that writes 24 rows on each day, so
  one with rows on both sides of the hour stays in the first pass, where it overwrites nothing.
- **Cost.** Only rows in such an hour do more work.
- **Tests.** The scripts, and `any_cut_of_a_repeated_hour_is_saved_at_its_instants_or_refused`, which cuts a night at every pair of rows.
