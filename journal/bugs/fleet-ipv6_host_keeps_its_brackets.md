# A roll's command got an IPv6 address in brackets

- **Found by** an independent tester of rolls, by reading.
- **It showed** as `NODE_HOST=[fd00::7]`, which is no host name.
- **Cause.** A URL's host was passed on as it is written.
- **Fix.** The brackets are taken off.
- **Test.** `a_command_gets_an_ipv6_host_as_ssh_takes_it`.
