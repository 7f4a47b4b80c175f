"""A regular expression with `\\\\` matches the wrong rows if it is put together from parts, as in `path ~ ('^' || $prefix)`.

Kind: wrong
Promise: Q1
Takes: plain use
Shows: always
Trigger: builds a pattern for `plant\\line1` with `||`, `concat` or a cast. The control writes the same pattern as one string.
Expected: the row whose text has the backslash.
Got: the row `plantline1`, and not the right one.
Cause: crates/sql/src/mend/text.rs:17 guards only a pattern that is a literal before constants are folded. The optimiser folds the
    parts and then turns the pattern into LIKE, where the backslash escapes the next character.
Siblings: none seen.
"""

from rig import START, Case, judge

LINES = [rf't kw=1,path="plant\\line1" {START}', f't kw=2,path="plantline1" {START + 1}']
PATTERN = r"plant\\line"


def case(name: str, test: str, params: dict | None = None) -> Case:
    return Case(name, f"SELECT kw FROM t WHERE {test}", f"SELECT kw FROM t WHERE path ~ '{PATTERN}'", [(1,)], params=params)


judge(
    LINES,
    [
        case("with a parameter", "path ~ ($start || '1')", {"start": PATTERN}),
        case("concat", r"path ~ concat('plant\\', 'line')"),
        case("cast", f"path ~ '{PATTERN}'::varchar"),
        case("regexp_like", f"regexp_like(path, '{PATTERN}' || '1')"),
    ],
)
