"""JSON results give an error's text as the value of a date that is out of range, with 200.

Kind: wrong
Promise: Q15, Q4, Q16
Takes: plain use
Shows: always
Trigger: A field of seconds since 1970 is cast to DATE, which counts days. The control has a number of days.
Expected: 400, as `csv` gives.
Got: 200 and {"day": "ERROR: Cast error: Failed to convert 1700000000 to temporal for Date32"}, in `json` and `jsonl`.
Cause: Likely crates/sql/src/encode/mod.rs:105. Dates are left to Arrow's JSON writer, which prints a formatting error in place of the value.
Siblings: none seen.
"""

from finding import CONTROL, conclude
from rigs import rig_of

erasing = rig_of("erasing")

with erasing.rig() as rig:
    rig.write("plant", [f"t serviced={20000 if CONTROL else 1700000000}i 1"])
    sql = "SELECT CAST(CAST(serviced AS INT) AS DATE) AS day FROM t"
    answers = {
        form: rig.call("GET", "/api/v3/query_sql", {"db": "plant", "q": sql, "format": form}) for form in ("json", "jsonl", "csv", "pretty", "spreadsheet")
    }
    erasing.need(not CONTROL or all(status == 200 for status, _ in answers.values()), answers)

wrong = [form for form, (status, text) in answers.items() if status == 200 and "error" in str(text).lower()]
conclude(bool(wrong), f"200 with an error's text as the value in {wrong}; json gives {answers['json']}")
