# .NET's ticks were loaded into 1990

- **Found by** a tester of 0.8.1.
- **Showed as** readings of 2025 saved in March 1990, a hundred times closer together, with exit 0.
- **Cause.** The ticks of 2002 to 2100, taken for nanoseconds, lie in the first year that `--precision auto` calls likely.
- **Fix.** Such a count is a bad row, whose message names ticks and `--precision ns`.
- **Cost.** True nanoseconds of 1990 need that flag.
- **Tests.** `reports/csv_dotnet_ticks_land_in_1990`, and `ticks_are_not_taken_for_nanoseconds`.
