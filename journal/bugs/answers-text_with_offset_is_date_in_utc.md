# Text with an offset was its date in UTC

Script: `tests/bugs/answers/bug_text_with_offset_is_date_in_utc.py`. Found by a developer of PostgreSQL's port.

**How it showed.** `'2025-03-01T00:00:00+01:00'::date` was 28 February.

**Cause.** Arrow reads such text as an instant.

**Fix.** A time in text is cut to its date before the cast, as a bound one is.

**Tests.** The script.
