# A torn line ran into another node's next one

Found by a reader of the access log's code. A full disk cut one node's line short. If another node that shared the file wrote first once there was room, its line began in the
middle of that one, and was no longer JSON. A node looked at the file's end only at its start and after a failure of its own.

Each append now looks, under an advisory lock, since a line that is just being written would look torn too. A node waits half a second for that lock and then goes on, so a paused
node stops no other's log. It costs five system calls for each append, on the log's own thread. Cutting the torn line off was rejected: a collector takes a shorter file for a new one.

Test: `no_line_runs_into_one_that_another_node_has_left_unfinished`.
