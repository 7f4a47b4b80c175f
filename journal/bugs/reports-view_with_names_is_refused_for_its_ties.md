# A view with names was refused for its ties

Script: `tests/bugs/reports/bug_view_with_names_is_refused_for_its_ties.py`. Found by the author of an earlier fix, as its sibling.

**How it showed.** 400 for `public.t.*`, and after the drop of a field that a join never relied on. 0.8.0 was right.

**Cause.** A tied table has only an alias, and in a join all its columns were listed.

**Fix.** The schema is taken off such qualifiers. The places of a join's first growing table count as fixed, less one for each key of `USING`.

**What remains.** A view still gets 400 after the drop of a listed field, as one that names it does. Reading NULL there would hide a rename.
