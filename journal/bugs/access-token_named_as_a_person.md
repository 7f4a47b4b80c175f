# A token could be named as somebody who signs on

Found by the second tester of sign-on. An operator could create a token called `sso:ana`, whose lines in the access log and `system.audit` were then those of that person.
Such a name is now refused, at no cost. Test: `a_client_can_forge_no_line_and_no_address_and_leaks_no_secret`.
