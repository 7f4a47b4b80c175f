# A full standby frees a database that a client has copied into another

0.8.1 does the same. A standby whose store is full deletes the segments of a database that the primary has dropped for good, since it can take no further cut without that room.
If a client had copied the rows into a database that was there already, and the primary is lost before the next cut, the promoted site has neither. `rejoin` brings the copy, unless the old site is lost for good.

Take two histories with the same catalog and the same sizes of slots: in one the writes before the drop are the copy, and in the other they are new readings. The standby has no room to read either.
It must free the database in the second to follow again by itself, and must keep it in the first. So one of those two promises has to give, and today it is the second.
Keeping always would close this, and leave every full standby stuck until it is given more disk.

[Hiding in place of destroying](../bugs/standby-promotion_drops_source_of_clients_copy.md) does not help here, since it frees nothing. A delete or a period that nobody takes back within the undo window is lost in the same way.

## The same for a hidden delete or period

A promotion hides what the primary had erased for good ahead of the cut, and a delete or a period then becomes final after the undo window. Take two histories in which the standby has received the same bytes: the cut, and the erasure.
In one the writes that it lacks are a copy of those rows, and in the other they are not. In the second `--now` promises that the rows leave the store. In the first they must stay. With the primary lost for good, nothing will ever tell the two apart,
so any time at which they go is a loss in one, and never is a leak in the other. Only the operator knows, and has the undo window to say so. This follows from the design, and has no script.
