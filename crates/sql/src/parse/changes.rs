//! The statements that change something. They are only recognised and parsed here.

use datafusion::sql::sqlparser::ast::Statement;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Location, Token};

use super::{Tokens, parameters};
use crate::{Error, Result};

/// By its first word alone, so that queries pay next to nothing for the question.
pub fn is_change(sql: &str) -> bool {
    let start = after_comments(sql);
    let word = &start[..start.find(|each: char| !each.is_ascii_alphabetic()).unwrap_or(start.len())];
    ["create", "drop", "insert", "update", "delete", "truncate"]
        .iter()
        .any(|verb| word.eq_ignore_ascii_case(verb))
}

fn after_comments(mut sql: &str) -> &str {
    let mut depth = 0;
    loop {
        sql = sql.trim_start();
        (sql, depth) = match sql.as_bytes() {
            [b'/', b'*', ..] => (&sql[2..], depth + 1),
            [b'*', b'/', ..] if depth > 0 => (&sql[2..], depth - 1),
            [_, ..] if depth > 0 => (&sql[sql.ceil_char_boundary(1)..], depth),
            [b'-', b'-', ..] => (sql.split_once(['\n', '\r']).map_or("", |(_, rest)| rest), 0),
            _ => return sql,
        };
    }
}

impl Tokens<'_> {
    pub fn change(self) -> Result<Statement> {
        let params = self.params;
        let mut statement = self.any_statement()?;
        parameters::fill(&mut statement, params).map(|()| statement)
    }

    /// Of the first closing one after `place`.
    pub fn end_of_next_bracket(&self, place: Location) -> Option<Location> {
        self.tokens
            .iter()
            .find(|it| it.token == Token::RParen && it.span.start >= place)
            .map(|it| it.span.end)
    }

    /// The part of `sql`, which is a `CREATE VIEW`, after its `AS`. A tree that is printed does not always read back the same.
    pub fn query_of_view<'s>(&self, sql: &'s str) -> Result<&'s str> {
        if !self.placeholders.is_empty() {
            return Err(Error::Invalid("a view cannot have parameters".into()));
        }
        let is_before = |token: &Token| !matches!(token, Token::Word(word) if word.keyword == Keyword::AS);
        let rest = self.tokens.iter().skip_while(|it| is_before(&it.token)).skip(1);
        let span = rest
            .filter(|it| it.token != Token::SemiColon)
            .map(|it| it.span)
            .reduce(|all, next| all.union(&next));
        Ok(span.map_or("", |span| &sql[offset_in(sql, span.start)..offset_in(sql, span.end)]))
    }
}

/// In bytes.
pub(crate) fn offset_in(sql: &str, Location { line, column }: Location) -> usize {
    let start: usize = sql.split_inclusive('\n').take(line as usize - 1).map(str::len).sum();
    start + sql[start..].chars().take(column as usize - 1).map(char::len_utf8).sum::<usize>()
}

#[test]
fn a_change_is_known_behind_comments_and_a_view_keeps_its_text() {
    let query = "SELECT 'é''\\' AS \"a\" -- b\r\n FROM t";
    let sql = format!("/* é /* insert */ */ -- x\n\tCreate VIEW \"as é\" AS\r\n {query} ; -- end");
    assert!(is_change(&sql) && !["/* drop", "-- drop", "dropped", "SELECT 1", ""].into_iter().any(is_change));
    assert_eq!(Tokens::new(&sql, None).unwrap().query_of_view(&sql), Ok(query));
}
