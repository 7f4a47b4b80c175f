# A long number is rounded as a parameter

Script: `tests/bugs/reports/bug_long_number_as_parameter_is_rounded.py`. Found by a tester of the clients, by sending keys of 20 digits.

A `DELETE` of one key took two rows, and two keys of text were saved as `8.947e19`. Parameters in JSON are read as floats past 64 bits, by the node and by `--param`.
