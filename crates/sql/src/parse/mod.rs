//! From text to a syntax tree that is safe to plan: of bounded size and depth, read-only, and with its
//! parameters filled in.

mod show;
mod size;
mod survey;

use datafusion::common::ScalarValue;
use datafusion::sql::sqlparser::ast::Statement;
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer};
pub(crate) use survey::{Survey, fold_case};

use crate::{Error, Params, Result};

/// The longest query, in bytes.
pub const MAX_SQL_BYTES: usize = 1 << 20;
/// How deep parentheses, subqueries and function calls may nest.
const MAX_NESTING: usize = 50;

/// A query's tokens, within the limits on size.
pub(crate) struct Tokens {
    tokens: Vec<TokenWithSpan>,
    /// An upper bound on the depth of the syntax tree.
    pub depth: usize,
    /// The placeholders, each once and without its `$`, in order of appearance.
    pub placeholders: Vec<String>,
}

impl Tokens {
    /// Without `params`, every placeholder is NULL, which is enough to work out the result's columns.
    pub fn new(sql: &str, params: Option<&Params>) -> Result<Self> {
        if sql.len() > MAX_SQL_BYTES {
            return Err(Error::Invalid(format!(
                "the query is {} bytes long; the limit is {MAX_SQL_BYTES}",
                sql.len()
            )));
        }
        let lexed =
            Tokenizer::new(&GenericDialect, sql).tokenize_with_location().map_err(ParserError::from)?;
        let (mut tokens, mut placeholders) = (Vec::with_capacity(lexed.len()), Vec::new());
        let mut bytes = sql.len();
        for token in lexed {
            match &token.token {
                Token::Whitespace(_) => {}
                Token::Placeholder(name) => {
                    let name = match name.strip_prefix('$') {
                        Some(name) => name.to_owned(),
                        None => (placeholders.len() + 1).to_string(),
                    };
                    let value = params.map_or(Ok(&ScalarValue::Null), |params| params.get(&name))?;
                    bytes += value.try_as_str().flatten().map_or(0, str::len);
                    if bytes > MAX_SQL_BYTES || placeholders.len() >= size::MAX_PARAMETERS {
                        return Err(Error::Invalid(
                            "the query has too many parameters, or too large ones".into(),
                        ));
                    }
                    tokens
                        .extend(literal(value)?.into_iter().map(|part| TokenWithSpan::new(part, token.span)));
                    if !placeholders.contains(&name) {
                        placeholders.push(name);
                    }
                }
                _ => tokens.push(token),
            }
        }
        Ok(Self { depth: size::check(&tokens)?, tokens, placeholders })
    }

    /// Parses the one statement that the tokens must hold.
    pub fn parse(self) -> Result<Statement> {
        let parser = Parser::new(&GenericDialect).with_recursion_limit(MAX_NESTING);
        let mut statements = parser.with_tokens_with_locations(self.tokens).parse_statements()?;
        match (statements.pop(), statements.is_empty()) {
            (Some(statement), true) if only_reads(&statement) => Ok(statement),
            (Some(other), true) => show::as_query(&other).unwrap_or_else(|| Err(read_only())),
            (Some(_), false) => Err(Error::Invalid("send one SQL statement at a time".into())),
            (None, _) => Err(Error::Invalid("the query is empty".into())),
        }
    }
}

fn only_reads(statement: &Statement) -> bool {
    match statement {
        Statement::Explain { statement, .. } => matches!(**statement, Statement::Query(_)),
        Statement::Query(_) => true,
        _ => false,
    }
}

pub(crate) fn read_only() -> Error {
    Error::Invalid("SQL only reads: the statements are SELECT, EXPLAIN, SHOW TABLES and SHOW COLUMNS".into())
}

/// The tokens for a parameter's value. They are never lexed, so a string cannot become SQL.
fn literal(value: &ScalarValue) -> Result<Vec<Token>> {
    let number = |text: String| vec![Token::Number(text, false)];
    let cast = |text, to| vec![Token::SingleQuotedString(text), Token::DoubleColon, Token::make_keyword(to)];
    let data_type = value.data_type();
    Ok(match value {
        _ if value.is_null() => vec![Token::make_keyword("NULL")],
        _ if data_type.is_integer() || data_type.is_decimal() => number(value.to_string()),
        ScalarValue::Boolean(Some(flag)) => vec![Token::make_keyword(if *flag { "TRUE" } else { "FALSE" })],
        ScalarValue::Float64(Some(float)) if float.is_finite() => number(format!("{float:?}")),
        ScalarValue::Float32(Some(float)) if float.is_finite() => number(format!("{float:?}")),
        _ if data_type.is_floating() => cast(value.to_string(), "DOUBLE"),
        _ => match (value.try_as_str().flatten(), data_type.is_temporal()) {
            (Some(text), _) => vec![Token::SingleQuotedString(text.to_owned())],
            (None, true) => {
                let text = arrow::util::display::array_value_to_string(&value.to_array()?, 0)?;
                let is_span = matches!(data_type, arrow::datatypes::DataType::Interval(_));
                cast(text, if is_span { "INTERVAL" } else { "TIMESTAMP" })
            }
            _ => return Err(Error::Invalid(format!("a parameter cannot be of type {data_type}"))),
        },
    })
}

impl From<ParserError> for Error {
    fn from(error: ParserError) -> Self {
        Self::Invalid(match error {
            ParserError::RecursionLimitExceeded => {
                format!("the query nests more than {MAX_NESTING} levels deep")
            }
            ParserError::TokenizerError(why) | ParserError::ParserError(why) => {
                format!("SQL syntax error: {why}")
            }
        })
    }
}
