# A long bound numeric was cut to ten places

Script: `tests/bugs/postgres/bug_long_bound_numeric_is_cut_to_ten_places.py`. Found by an independent tester of the clients.

**How it showed.** 1.2345678e-6 counted as 1.2346e-6.

**Cause.** asyncpg sends all of a float's over 70 digits, which leave no room for a product.

**Fix.** Under a bare `NUMERIC`, such a decimal counts as the float that it spells, by its shown digits.
