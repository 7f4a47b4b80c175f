//! The parser reads the inside of `position(…)` first as `a IN b`, and then again as a call. Nested, that takes twice
//! as long at each level. So the two forms are told apart here, and it sees only calls.

use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::ParserError;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use super::MAX_NESTING;

/// A `position(` that is not closed yet.
struct Call {
    /// Where its name is, and its own `IN`.
    name: usize,
    joint: Option<usize>,
    /// How many brackets and `CASE`s are open inside it.
    inner: usize,
}

pub(super) fn as_calls(tokens: &mut [TokenWithSpan]) -> Result<(), ParserError> {
    let mut open = Vec::<Call>::new();
    for at in 1..tokens.len() {
        if let (Token::Word(name), Token::LParen) = (&tokens[at - 1].token, &tokens[at].token)
            && name.keyword == Keyword::POSITION
        {
            tokens[at - 1].token = Token::make_word("position", Some('"'));
            open.push(Call { name: at - 1, joint: None, inner: 0 });
            if open.len() > MAX_NESTING {
                return Err(ParserError::RecursionLimitExceeded);
            }
            continue;
        }
        let Some(call) = open.last_mut() else { continue };
        let keyword =
            if let Token::Word(word) = &tokens[at].token { word.keyword } else { Keyword::NoKeyword };
        match (&tokens[at].token, keyword, call.inner) {
            (Token::LParen | Token::LBracket | Token::LBrace, ..) | (_, Keyword::CASE, _) => call.inner += 1,
            (Token::RParen | Token::RBracket | Token::RBrace, _, 1..) | (_, Keyword::END, 1..) => {
                call.inner -= 1
            }
            (_, Keyword::IN, 0) => call.joint = call.joint.or(Some(at)),
            (Token::RParen, ..) => {
                if let Some(Call { name, joint: Some(joint), .. }) = open.pop() {
                    // `position(a IN b)` is `strpos(b, a)`.
                    (tokens[name].token, tokens[joint].token) =
                        (Token::make_word("strpos", None), Token::Comma);
                    tokens[name + 2..=joint].rotate_right(1);
                    tokens[name + 2..at].rotate_left(joint - name - 1);
                }
            }
            _ => {}
        }
    }
    Ok(())
}
