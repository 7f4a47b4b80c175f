# An `INSERT`'s text was shown to another tenant

Script: `tests/bugs/rights/bug_text_of_insert_shown_to_other_tenant.py`. Found by an independent tester of rights.

**How it showed.** `system.queries` listed it if the target's name had a comment or uncommon quotes.

**Cause.** A statement was not filed under its target, and the search of its text had a reader of its own.

**Fix.** It is filed there, and the search uses the parser's tokens. A listing tokenizes each text that it would otherwise show.

**Tests.** The script, and `databases_are_found_in_any_spelling` in `crates/sql/src/home.rs`.
