# The kept file misfiled a padded name

Script: `tests/bugs/standby/bug_stranded_file_misfiles_padded_name.py`. Found by an independent tester of the standby.

**How it showed.** The rows of "plant " were loaded into "plant".

**Cause.** The name stood in a comment, which the reader trims.

**Fix.** Such a name is given again as a JSON string, in `# CONTEXT-DATABASE-JSON:`. An older command passes over that line.

**Tests.** The script.
