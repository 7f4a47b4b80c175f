# Readings without a time overwrote those of the file before

Script: `tests/bugs/clients/bug_write_stamps_overwrite_across_files.py`. Found by an independent test of the fixes to loading.

**How it showed.** With `--precision s`, 20 files of one reading each left one row for each second that the command ran in, with status 0.
0.5.0 does the same.

**Cause.** Each file began with no memory of the times that were given out.

**Fix.** One `Stamps` serves all the inputs of a command. It costs nothing. Two commands within one unit of a coarse precision can still
give the same time.

**Tests.** The script.
