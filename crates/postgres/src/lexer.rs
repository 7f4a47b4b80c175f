//! Just enough reading of SQL to find statements, commands and placeholders. Unlike the engine's, it allocates nothing, so
//! it may run on the event loop, before a query has any memory of its own.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Lexeme<'a> {
    pub text: &'a str,
    pub start: usize,
}

impl Lexeme<'_> {
    pub fn is(&self, word: &str) -> bool {
        self.text.eq_ignore_ascii_case(word)
    }

    pub fn end(&self) -> usize {
        self.start + self.text.len()
    }

    /// The N of `$N`.
    pub fn placeholder(&self) -> Option<usize> {
        self.text.strip_prefix('$')?.parse().ok()
    }

    /// What a name or a string stands for.
    pub fn value(&self) -> String {
        for quote in ["'", "\""] {
            if let Some(inner) = self.text.strip_prefix(quote) {
                return inner.strip_suffix(quote).unwrap_or(inner).replace(&quote.repeat(2), quote);
            }
        }
        self.text.to_ascii_lowercase()
    }
}

fn is_of_word(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || matches!(byte, b'_' | b'$' | 0x80..)
}

/// All but white space and comments.
pub(crate) fn lexemes(sql: &str) -> impl Iterator<Item = Lexeme<'_>> + Clone {
    let mut end = 0;
    std::iter::from_fn(move || {
        loop {
            let (start, rest) = (end, &sql[end..]);
            let (length, counts) = match rest.as_bytes() {
                [] => return None,
                [b'-', b'-', ..] => (rest.find(['\n', '\r']).unwrap_or(rest.len()), false),
                [b'/', b'*', ..] => {
                    comment(rest.as_bytes()).map_or((rest.len(), true), |length| (length, false))
                }
                [b'\'' | b'"' | b'`', ..] => (quoted(rest.as_bytes(), false), true),
                [b'e' | b'E', b'\'', ..] => (1 + quoted(&rest.as_bytes()[1..], true), true),
                [b'$', ..] if let Some(length) = dollar_quoted(rest) => (length, true),
                [first, ..] if is_of_word(*first) => {
                    (rest.bytes().take_while(|it| is_of_word(*it)).count(), true)
                }
                [first, ..] => (1, !first.is_ascii_whitespace()),
            };
            end += length;
            if counts {
                return Some(Lexeme { text: &rest[..length], start });
            }
        }
    })
}

/// Comments nest.
fn comment(text: &[u8]) -> Option<usize> {
    let (mut at, mut depth) = (2, 1);
    while depth > 0 {
        (at, depth) = match text.get(at..at + 2)? {
            b"/*" => (at + 2, depth + 1),
            b"*/" => (at + 2, depth - 1),
            _ => (at + 1, depth),
        };
    }
    Some(at)
}

fn quoted(text: &[u8], has_escapes: bool) -> usize {
    let mut at = 1;
    while at < text.len() {
        let is_quote = text[at] == text[0];
        if is_quote && text.get(at + 1) != Some(&text[0]) {
            return at + 1;
        }
        at += 1 + usize::from(is_quote || has_escapes && text[at] == b'\\');
    }
    text.len()
}

/// As in `$tag$ text $tag$`.
fn dollar_quoted(text: &str) -> Option<usize> {
    let name = text[1..].bytes().take_while(|it| is_of_word(*it) && *it != b'$').count();
    let tag = text.get(..name + 2).filter(|tag| tag.ends_with('$') && !tag.as_bytes()[1].is_ascii_digit())?;
    Some(text[tag.len()..].find(tag).map_or(text.len(), |at| at + 2 * tag.len()))
}

/// Those that are not empty, without their semicolons.
pub(crate) fn statements(sql: &str) -> impl Iterator<Item = &str> {
    let (mut rest, mut start) = (lexemes(sql), 0);
    std::iter::from_fn(move || {
        let mut found = None;
        for lexeme in rest.by_ref() {
            if lexeme.text != ";" {
                found = Some(start..lexeme.end());
                continue;
            }
            start = lexeme.end();
            if found.is_some() {
                break;
            }
        }
        found.map(|range| sql[range].trim_ascii_start())
    })
}

/// Whether it is a `SELECT` in which no `*` can stand for columns.
pub(crate) fn lists_its_columns(sql: &str) -> bool {
    const AFTER_ALL: [&str; 9] = [",", ")", "FROM", "AS", "EXCLUDE", "EXCEPT", "REPLACE", "RENAME", "ILIKE"];
    let mut triples = lexemes(sql).zip(lexemes(sql).skip(1)).zip(lexemes(sql).skip(2));
    lexemes(sql).find(|it| !it.is("(")).is_some_and(|it| it.is("SELECT") || it.is("WITH"))
        && !triples.any(|((before, it), next)| {
            it.is("*") && !before.is("(") && AFTER_ALL.iter().any(|word| next.is(word))
        })
}

#[test]
fn a_semicolon_in_quotes_or_a_comment_ends_nothing() {
    let parts = [
        "SELECT ';''', \";\"",
        r"SELECT E'\';', '\'",
        "/* ; /* ; */ ; */ SELECT $a$;$$;$a$, $1",
        "SELECT é -- ;\n, 'open;",
    ];
    assert_eq!(statements(&parts.join(" ; ;\n")).collect::<Vec<_>>(), parts);
    assert_eq!(statements(" ; -- ping").count(), 0);
}
