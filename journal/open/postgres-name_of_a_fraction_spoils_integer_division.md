# Name of a fraction spoils integer division

Script: `tests/bugs/postgres/bug_name_of_a_fraction_spoils_integer_division.py`. Found by an independent tester of queries.

**How it shows.** An integer column over a bound integer keeps its fraction if any subquery of the statement gives that column's name to a computed number.

**Cause.** `Fractional` (crates/postgres/src/params/places.rs) keeps bare names for the whole statement, whatever their table or scope.
