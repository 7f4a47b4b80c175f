//! A comment ends at either kind of line end, and nothing in it is run. The tokenizer reads on past a carriage return, and
//! opens `/*! … */` as MySQL does.

use std::borrow::Cow;

use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::tokenizer::{
    Location, Token, TokenWithSpan, Tokenizer, TokenizerError, Whitespace,
};

pub(super) fn tokenize(sql: &str) -> Result<Vec<TokenWithSpan>, TokenizerError> {
    Tokenizer::new(&GenericDialect, &without_misread_comments(sql)?).tokenize_with_location()
}

/// All else keeps its line and column.
pub(super) fn without_misread_comments(sql: &str) -> Result<Cow<'_, str>, TokenizerError> {
    let has_lone_return = || sql.split('\r').skip(1).any(|rest| !rest.starts_with('\n'));
    if !(sql.contains("/*!") || sql.contains("--") && has_lone_return()) {
        return Ok(sql.into());
    }
    // This has the same comments, and the tokenizer finds them. But it has other strings.
    let plain = sql.replace('\r', "\n").replace("/*!", "/* ");
    let tokens = Tokenizer::new(&GenericDialect, &plain).tokenize_with_location()?;
    let is_comment = |it: &&TokenWithSpan| {
        matches!(
            it.token,
            Token::Whitespace(Whitespace::SingleLineComment { .. } | Whitespace::MultiLineComment(_))
        )
    };
    let (mut comments, mut at) =
        (tokens.iter().filter(is_comment).map(|it| it.span).peekable(), Location::new(1, 1));
    let blanked = sql.chars().zip(plain.chars()).map(|(written, read)| {
        comments.next_if(|comment| comment.end <= at);
        let is_in_comment = comments.peek().is_some_and(|comment| comment.start <= at);
        at = if read == '\n' { Location::new(at.line + 1, 1) } else { Location::new(at.line, at.column + 1) };
        if is_in_comment && written != '\n' { ' ' } else { written }
    });
    Ok(blanked.collect())
}

#[test]
fn comments_hide_their_own_text_and_no_more() {
    let words = |sql: &str| {
        let tokens = tokenize(sql).unwrap().into_iter().map(|it| it.token);
        Vec::from_iter(tokens.filter(|it| !matches!(it, Token::Whitespace(_))).map(|it| it.to_string()))
    };
    assert_eq!(
        words("a -- é'\rb/*! c */ '--\r/*!'/*!*/--\r\n\"\r\" -- d"),
        ["a", "b", "'--\r/*!'", "\"\r\""]
    );
}
