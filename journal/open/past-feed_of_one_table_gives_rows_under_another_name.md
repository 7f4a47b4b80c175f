# The feed of one table delivers rows under another name

- **Found by** an independent tester of the past. 0.8.0 does not have it.
- **It shows** when rows that were withheld from a consumer of `table=meter` come back by `undrop --as`. No event tells it of that name.
- **Cause.** Arrears get the name of their undrop and pass the request's filter, while the undrop's events do not.
