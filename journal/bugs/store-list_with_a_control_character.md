# One key with a control character broke every list

Script: `tests/bugs/store/bug_list_with_a_control_character.py`. Found by an independent test of the blob store, before this round's fixes.

Keys went into the XML as they were, so U+0001 gave 500, and a carriage return was read back as a line feed. Lists now honour
`encoding-type=url`, and encode such continuation tokens. A plain list that covers such a key gets a 400 that names it. New puts of such keys
are refused, since a backup lists plainly and one key would stop it; that is the cost, as S3 takes them. DeleteObjects leaves them out of its
answer, and a folder is no longer listed again for a key that goes on with U+10FFFF. The tests are the script and the unit test in
`front/listing.rs`.
