//! Finding the password in a statement that is meant for another database, such as `CREATE USER`.
//!
//! Such a text is refused whole, so no query can hide behind it. That rests on reading it with the tokenizer that runs it.

use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer};

use super::changes::offset_in;
use super::comments::without_misread_comments;

const BEFORE_A_SECRET: [&str; 2] = ["password", "identified"];

/// Where the word ends after which the rest of an SQL text must not be kept, if there is one. The text may be cut short.
pub fn start_of_password(sql: &str) -> Option<usize> {
    end_of_word(sql)?;
    let text = sql.trim_start_matches('\u{feff}');
    let (read, mut tokens) = (without_misread_comments(text).ok(), Vec::new());
    // Where that fails, a comment still ends at a carriage return. No byte moves.
    let text = &if read.is_some() { text.into() } else { text.replace('\r', "\n") };
    let read = read.unwrap_or(text.into());
    // What cannot be read belongs to the last statement.
    _ = Tokenizer::new(&GenericDialect, &read).tokenize_with_location_into_buf(&mut tokens);
    tokens.retain(|it| !matches!(it.token, Token::Whitespace(_)));
    let foreign = tokens.split(|it| it.token == Token::SemiColon).find(|it| is_foreign(it))?;
    let start = sql.len() - text.len() + offset_in(text, foreign[0].span.start);
    Some(start + end_of_word(&sql[start..])?)
}

/// It may be inside a literal, as in a string for connecting.
fn end_of_word(text: &str) -> Option<usize> {
    let end_of = |word: &str| {
        let at = text.as_bytes().windows(word.len()).position(|it| it.eq_ignore_ascii_case(word.as_bytes()));
        Some(at? + word.len())
    };
    BEFORE_A_SECRET.into_iter().filter_map(end_of).min()
}

/// Whether it is of a kind that sets up users or connections, and never reads or changes rows here.
fn is_foreign(statement: &[TokenWithSpan]) -> bool {
    use Keyword::*;

    let mut words =
        statement.iter().map(|it| if let Token::Word(word) = &it.token { word.keyword } else { NoKeyword });
    match words.next() {
        Some(CREATE) => {
            let is_manner =
                |it: &_| matches!(it, OR | REPLACE | ALTER | GLOBAL | LOCAL | TEMP | TEMPORARY | UNLOGGED);
            !matches!(words.find(|it| !is_manner(it)), Some(TABLE | VIEW | DATABASE))
        }
        Some(ALTER | GRANT | SET | DO | CALL | EXEC | CONNECT) => true,
        // A command of psql.
        first => first.is_some() && statement[0].token == Token::Backslash,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STARTS: [&str; 9] = [
        "CREATE USER u WITH PASSWORD",
        "create or replace user \"é;\" password",
        "SELECT 'é;', \"a\", $$;$$ FROM t; /* a /* b */ */ ALTER ROLE r\r\nENCRYPTED PASSWORD",
        "INSERT INTO t VALUES ('password', 1);GRANT ALL ON *.* TO 'u'@'%' IDENTIFIED",
        "-- é\rCREATE USER u PASSWORD",
        "\u{feff}SET PASSWORD",
        "CREATE SUBSCRIPTION s CONNECTION 'host=h password",
        "DO $$ BEGIN CREATE ROLE r PASSWORD",
        "\\connect \"password",
    ];

    #[test]
    fn a_password_is_found_in_any_spelling_and_wherever_the_text_ends() {
        for secret in
            [" 'a''b'", "'a'", r" E'a\\'", " $x$a;b$x$", " \"a\"", "=a", r" 'a\';b'", " BY 'a'; SELECT 1"]
        {
            for (start, end) in STARTS.into_iter().flat_map(|it| (0..=secret.len()).map(move |end| (it, end)))
            {
                assert_eq!(
                    start_of_password(&format!("{start}{}", &secret[..end])),
                    Some(start.len()),
                    "{start}{secret}"
                );
            }
        }
    }

    #[test]
    fn nothing_is_hidden_of_a_statement_that_can_run() {
        for sql in [
            "/* ; CREATE USER u PASSWORD ' */ SELECT * FROM staff",
            "--\r SELECT '\n;SET password' FROM staff",
            "SELECT '; SET password', password FROM staff",
            "CREATE OR REPLACE VIEW password AS SELECT * FROM staff",
            "UPDATE staff SET password = 'a'",
            "password = 'a'",
        ] {
            assert_eq!(start_of_password(sql), None, "{sql}");
        }
    }

    #[test]
    fn no_damaged_text_panics() {
        for sql in STARTS {
            for (at, each) in sql.char_indices() {
                for other in ["", "'", "\"", "$$", "/*", "/*!", "*/", "--", "\r", "\n", ";", "é", "\\"] {
                    let text = [&sql[..at], other, &sql[at + each.len_utf8()..]].concat();
                    assert!(start_of_password(&text).is_none_or(|it| text.is_char_boundary(it)));
                }
            }
        }
    }
}
