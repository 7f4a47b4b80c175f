# A comment that begins with `/*!` is run

Script: `tests/bugs/reports/bug_comment_with_exclamation_mark_is_run.py`. Found by a tester of the clients, by sending statements with comments.

A `DELETE` obeyed a condition inside such a comment. The generic dialect of the parser opens these as MySQL does.
