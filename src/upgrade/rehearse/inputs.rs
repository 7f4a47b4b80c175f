//! What a query's answer goes by besides the data: the cluster itself, the time, and chance.

use datafusion::sql::parser::DFParser;
use datafusion::sql::resolve::resolve_table_references;
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, Tokenizer};

/// In place of `random()`. One of them keeps every row of a sample, whichever way its condition goes.
const DRAWS: [&str; 3] = ["0.25", "0", "0.999999999"];

/// How much of an answer describes the cluster or its release, and so differs between any two.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum OfCluster {
    Nothing,
    Some,
    All,
}

/// With their spelling, and the space between them. A text that cannot be read has none.
fn tokens(sql: &str) -> Vec<Token> {
    Tokenizer::new(&GenericDialect, sql).with_unescape(false).tokenize().unwrap_or_default()
}

/// The function without arguments that `tokens` begin by calling, and how many that takes.
fn call(tokens: &[Token]) -> Option<(String, usize)> {
    let [Token::Word(word), rest @ ..] = tokens else { return None };
    let mut rest = (2..).zip(rest).filter(|it| !matches!(it.1, Token::Whitespace(_)));
    match (rest.next(), rest.next()) {
        (Some((_, Token::LParen)), Some((count, Token::RParen))) => Some((word.value.to_lowercase(), count)),
        _ => (word.keyword == Keyword::CURRENT_TIMESTAMP).then(|| ("now".into(), 1)),
    }
}

pub fn of_cluster(sql: &str) -> OfCluster {
    let tokens = tokens(sql);
    let first = tokens.iter().find(|it| !matches!(it, Token::Whitespace(_)));
    if matches!(first, Some(Token::Word(word)) if word.keyword == Keyword::EXPLAIN) {
        return OfCluster::All;
    }
    let statement = DFParser::parse_sql(sql).ok().and_then(|mut it| it.pop_front());
    let Some(Ok((tables, _))) = statement.map(|it| resolve_table_references(&it, true)) else {
        return OfCluster::Nothing;
    };
    let own = tables.iter().filter(|it| it.schema() == Some("system")).count();
    let has_version = (0..tokens.len()).any(|at| call(&tokens[at..]).is_some_and(|it| it.0 == "version"));
    match (own > 0 || has_version, own == tables.len()) {
        (false, _) => OfCluster::Nothing,
        (true, false) => OfCluster::Some,
        (true, true) => OfCluster::All,
    }
}

/// The same query with the time `now`, once for each of [`DRAWS`] if it goes by chance. There is none if its own text goes by neither.
pub fn fixed(sql: &str, now: &str) -> Vec<String> {
    let mut texts = Vec::from_iter(DRAWS.iter().filter_map(|draw| with_constants(sql, now, draw)));
    texts.dedup();
    texts
}

fn with_constants(sql: &str, now: &str, draw: &str) -> Option<String> {
    let (tokens, mut text, mut at, mut has_changed) = (tokens(sql), String::new(), 0, false);
    while let Some(token) = tokens.get(at) {
        let constant = call(&tokens[at..]).and_then(|(name, count)| match &*name {
            "now" | "current_timestamp" => Some((format!("CAST('{now}' AS TIMESTAMPTZ)"), count)),
            "random" => Some((format!("CAST({draw} AS DOUBLE)"), count)),
            "uuid" => Some(("'00000000-0000-4000-8000-000000000000'".into(), count)),
            _ => None,
        });
        has_changed |= constant.is_some();
        let (piece, count) = constant.unwrap_or_else(|| (token.to_string(), 1));
        (text, at) = (text + &piece, at + count);
    }
    has_changed.then_some(text)
}

#[test]
fn only_tables_and_calls_count_and_no_strings_or_columns() {
    for (sql, wanted) in [
        ("SELECT system.a, 'system.cpu', 'version()' FROM system -- system.nodes", OfCluster::Nothing),
        ("SELECT version FROM t", OfCluster::Nothing),
        ("SELECT (", OfCluster::Nothing),
        ("SELECT * FROM t JOIN SYSTEM.nodes ON true", OfCluster::Some),
        ("SELECT Version ( ), a FROM t", OfCluster::Some),
        ("WITH n AS (SELECT * FROM \"system\".nodes) SELECT * FROM n", OfCluster::All),
        ("SELECT version()", OfCluster::All),
        ("/* why */ explain SELECT * FROM t", OfCluster::All),
    ] {
        assert_eq!(of_cluster(sql), wanted, "{sql}");
    }
    let sql = "SELECT 'it''s now()', \"a\"\"b\", now, NOW (), random() FROM t WHERE time < current_timestamp";
    let wanted = "SELECT 'it''s now()', \"a\"\"b\", now, CAST('T' AS TIMESTAMPTZ), CAST(0.25 AS DOUBLE) FROM t \
                  WHERE time < CAST('T' AS TIMESTAMPTZ)";
    assert_eq!((&*fixed(sql, "T")[0], fixed("SELECT now FROM t", "T").len()), (wanted, 0));
    assert_eq!([sql, "SELECT now()"].map(|it| fixed(it, "T").len()), [3, 1]);
    for seed in 0..2000 {
        let (dice, mut text) = (windlass_base::Env::seeded(seed), sql.to_owned());
        let [from, to] = [(); 2].map(|()| dice.random() as usize % sql.len());
        text.replace_range(from.min(to)..to, ["", "(", ")", "'", "now"][seed as usize % 5]);
        of_cluster(&text);
        assert!(fixed(&text, "T").iter().all(|it| fixed(it, "T").is_empty()), "{text}");
    }
}
