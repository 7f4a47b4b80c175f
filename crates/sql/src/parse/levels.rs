//! The features of SQL that a release has added. A stored view is planned by every node, also after going back.

use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::Token;
use windlass_base::Level;
use windlass_catalog::records::HELP;

use super::comments::tokenize;

/// The newest feature of a view's query that a release which may yet run lacks, with the level of the first that has it.
pub fn newer_feature_of(query: &str) -> Option<(&'static str, Level)> {
    // For each open bracket within a `LATERAL` subquery, whether it has had a `WHERE`.
    let (mut open, mut last) = (Vec::new(), Keyword::NoKeyword);
    for token in tokenize(query).ok()?.into_iter().map(|it| it.token) {
        let keyword = if let Token::Word(word) = &token { word.keyword } else { Keyword::NoKeyword };
        match (&token, keyword, open.last_mut()) {
            (Token::Whitespace(_), ..) => continue,
            (Token::LParen, _, within) if within.is_some() || last == Keyword::LATERAL => open.push(false),
            (Token::RParen, ..) => _ = open.pop(),
            (_, Keyword::WHERE, Some(has_condition)) => *has_condition = true,
            (_, Keyword::LIMIT | Keyword::FETCH, Some(true)) => {
                return Some(("`LATERAL (… WHERE … LIMIT 1)` in a view", HELP.level()));
            }
            _ => {}
        }
        last = keyword;
    }
    None
}

#[test]
fn only_the_first_row_of_a_lateral_subquery_is_new() {
    let is_new = |rest: &str| newer_feature_of(&format!("SELECT * FROM d {rest}")).is_some();
    for rest in [
        ", LATERAL (SELECT v FROM t WHERE t.id = lower(d.id) ORDER BY time DESC LIMIT 1) x",
        "LEFT JOIN lateral /* ) */ (SELECT * FROM (SELECT v FROM t WHERE id = device FETCH FIRST ROW ONLY)) x ON true",
    ] {
        assert!(is_new(rest), "{rest}");
        (0..rest.len()).for_each(|end| _ = is_new(&rest[..end]) | is_new(&rest[end..]));
    }
    for rest in [
        ", LATERAL (SELECT v FROM t WHERE t.id = d.id AND s = 'LIMIT') x LIMIT 1",
        ", LATERAL (SELECT v FROM t LIMIT 1) x WHERE v > 1",
        "WHERE v = (SELECT v FROM t WHERE t.id = d.id ORDER BY time DESC LIMIT 1)",
    ] {
        assert!(!is_new(rest), "{rest}");
    }
}
