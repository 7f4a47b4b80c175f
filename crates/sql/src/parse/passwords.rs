//! Finding the password in a statement that is meant for another database, such as `CREATE USER`.
//!
//! Such a text is refused whole, so no query can hide behind it. That rests on reading it with the tokenizer that runs it.

use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer};

use super::changes::offset_in;
use super::comments::without_misread_comments;

const BEFORE_A_SECRET: [&str; 7] = ["password", "pwd", "identified", "credential", "secret", "token", "://"];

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
    let foreign = tokens.split(|it| it.token == Token::SemiColon).find_map(foreign_part)?;
    let start = sql.len() - text.len() + offset_in(text, foreign.span.start);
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

fn keyword(token: &TokenWithSpan) -> Keyword {
    if let Token::Word(word) = &token.token { word.keyword } else { Keyword::NoKeyword }
}

/// What follows the brackets with which some tokens begin, if they do.
fn after_brackets(tokens: &[TokenWithSpan]) -> &[TokenWithSpan] {
    let mut depth = 0;
    let is_outside = |it: &TokenWithSpan| {
        let was_outside = depth == 0 && it.token != Token::LParen;
        depth += i32::from(it.token == Token::LParen) - i32::from(it.token == Token::RParen);
        was_outside
    };
    &tokens[tokens.iter().position(is_outside).unwrap_or(tokens.len())..]
}

/// The token from which a statement sets up users, connections or the like. With that, it never reads or changes rows here.
fn foreign_part(mut statement: &[TokenWithSpan]) -> Option<&TokenWithSpan> {
    use Keyword::*;

    while let [first, rest @ ..] = statement
        && matches!(keyword(first), EXPLAIN | DESCRIBE | ANALYZE | VERBOSE)
    {
        statement = after_brackets(rest);
    }
    let (first, rest) = statement.split_first()?;
    let names_secret = |it: &&TokenWithSpan| matches!(&it.token, Token::Word(word) if word.quote_style.is_none() && end_of_word(&word.value).is_some());
    match keyword(first) {
        CREATE => {
            let is_manner = |it| {
                matches!(keyword(it), OR | REPLACE | ALTER | GLOBAL | LOCAL | TEMP | TEMPORARY | UNLOGGED)
            };
            let (kind, rest) = rest[rest.iter().take_while(|it| is_manner(it)).count()..].split_first()?;
            match keyword(kind) {
                VIEW => None,
                // Only the name and the columns are ours, and a query after them.
                TABLE | DATABASE => {
                    let is_condition = |it| matches!(keyword(it), IF | NOT | EXISTS);
                    let mut rest = rest[rest.iter().take_while(|it| is_condition(it)).count()..].get(1..)?;
                    while let [dot, _, further @ ..] = rest
                        && dot.token == Token::Period
                    {
                        rest = further;
                    }
                    after_brackets(rest).first().filter(|it| keyword(it) != AS)
                }
                _ => Some(first),
            }
        }
        // Ours go through the connection, and have no such option.
        COPY => {
            let is_ours =
                |it: &[TokenWithSpan]| matches!([&it[0], &it[1]].map(keyword), [FROM, STDIN] | [TO, STDOUT]);
            rest.windows(2).rposition(is_ours).map_or(Some(first), |at| rest[at..].iter().find(names_secret))
        }
        ALTER | GRANT | SET | DO | CALL | EXEC | CONNECT | ATTACH | LOAD | UNLOAD => Some(first),
        // A command of psql.
        _ => (first.token == Token::Backslash).then_some(first),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STARTS: [&str; 16] = [
        "CREATE USER u WITH PASSWORD",
        "create or replace user \"é;\" password",
        "SELECT 'é;', \"a\", $$;$$ FROM t; /* a /* b */ */ ALTER ROLE r\r\nENCRYPTED PASSWORD",
        "INSERT INTO t VALUES ('password', 1);GRANT ALL ON *.* TO 'u'@'%' IDENTIFIED",
        "-- é\rCREATE USER u PASSWORD",
        "\u{feff}SET PASSWORD",
        "CREATE SUBSCRIPTION s CONNECTION 'host=h password",
        "DO $$ BEGIN CREATE ROLE r PASSWORD",
        "\\connect \"password",
        "EXPLAIN (ANALYZE, COSTS off) VERBOSE CREATE USER u PASSWORD",
        "CREATE DATABASE IF NOT EXISTS password ADMIN USER u IDENTIFIED",
        "CREATE TABLE a.password (password TEXT) WITH (connector = 'jdbc', password",
        "CREATE TABLE t (v INT) ENGINE = FEDERATED CONNECTION = 'mysql://",
        "COPY t FROM 'file' CREDENTIAL",
        "COPY (SELECT password FROM staff) TO STDOUT SECRET",
        "UNLOAD ('SELECT 1') TO 's3://",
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
            "EXPLAIN ANALYZE (SELECT password FROM staff)",
            "CREATE TABLE IF NOT EXISTS public.tokens (password TEXT PRIMARY KEY)",
            "CREATE TABLE secrets (password) AS SELECT password FROM staff",
            "COPY (SELECT 'TO', password FROM staff) TO STDOUT (NULL 'secret')",
            "COPY secrets (password) FROM STDIN",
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
