//! The parser takes `ROLLUP` and `CUBE` in `GROUP BY` for keywords even where no bracket follows.

use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

/// Makes names of those.
pub(super) fn as_names(tokens: &mut [TokenWithSpan]) {
    for at in 1..tokens.len() {
        let is_keyword = tokens.get(at + 1).is_some_and(|next| next.token == Token::LParen)
            || matches!(&tokens[at - 1].token, Token::Word(before) if before.keyword == Keyword::WITH);
        if let Token::Word(word) = &mut tokens[at].token
            && matches!(word.keyword, Keyword::ROLLUP | Keyword::CUBE)
            && !is_keyword
        {
            word.keyword = Keyword::NoKeyword;
        }
    }
}
