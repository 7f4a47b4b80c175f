//! From text to a syntax tree that is safe to plan: of bounded size and depth, read-only, and with its
//! parameters filled in.

mod arrays;
mod branches;
mod casts;
mod changes;
mod clauses;
mod comments;
mod counts;
mod dialect;
mod grouping;
mod levels;
mod names;
mod options;
mod parameters;
mod passwords;
mod position;
mod precedence;
mod readings;
mod rewrite;
mod scopes;
mod series;
mod show;
mod size;
mod sorting;
mod spellings;
mod survey;
mod tolerance;
mod using;
mod walk;
mod words;

use std::sync::Arc;

pub use arrays::array_items;
pub(crate) use arrays::read_array;
pub use changes::is_change;
pub(crate) use changes::offset_in;
pub use clauses::refuse_any;
use datafusion::execution::SessionState;
use datafusion::sql::sqlparser::ast::{Expr, Statement};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
pub use dialect::Dialect;
pub use levels::newer_feature_of;
pub(crate) use names::own_exprs;
pub use passwords::start_of_password;
pub(crate) use readings::read_otherwise;
pub(crate) use rewrite::rewrite;
pub(crate) use scopes::{Misread, NAMED};
pub(crate) use series::with_series_named;
pub(crate) use survey::{LATEST, Survey, given_to_latest, last_part};
pub use survey::{fold_case, quoted_name};
pub(crate) use tolerance::TOLERANCE;
pub(crate) use using::{joins_of, keys_of};
pub(crate) use walk::{walk, walk_exprs, walk_exprs_mut, walk_mut};

use crate::guard::claim;
use crate::params::MAX_PARAMETERS;
use crate::{Error, Param, Params, Result};

/// The longest query, in bytes.
pub const MAX_SQL_BYTES: usize = 1 << 20;
/// How deep parentheses, subqueries and function calls may nest.
pub(crate) const MAX_NESTING: usize = 50;
/// About what a byte of text takes as tokens, and a token in the syntax tree and the plan.
const LEXED_BYTES: usize = 16;
const PARSED_BYTES: usize = 256;
/// What an item of a bound list counts for, besides its text.
const ITEM_BYTES: usize = 16;

/// A query's tokens, within the limits on size.
pub(crate) struct Tokens<'p> {
    tokens: Vec<TokenWithSpan>,
    params: Option<&'p Params>,
    /// Of the text, and of the parameters each time that one is named.
    pub bytes: usize,
    /// An upper bound on the depth of the syntax tree.
    pub depth: usize,
    /// The placeholders, each once and without its `$`, in order of appearance.
    pub placeholders: Vec<String>,
}

impl<'p> Tokens<'p> {
    /// Without `params`, every placeholder is NULL, which is enough to work out the result's columns.
    pub fn new(sql: &str, params: Option<&'p Params>) -> Result<Self> {
        if sql.len() > MAX_SQL_BYTES {
            return Err(Error::Invalid(format!(
                "the query is {} bytes long; the limit is {MAX_SQL_BYTES}",
                sql.len()
            )));
        }
        claim(sql.len() * LEXED_BYTES)?;
        let lexed = comments::tokenize(sql).map_err(ParserError::from)?;
        claim(lexed.len() * PARSED_BYTES)?;
        let (mut tokens, mut placeholders) = (Vec::with_capacity(lexed.len()), Vec::new());
        let (mut bytes, mut listed) = (sql.len(), 0);
        for token in lexed {
            match &token.token {
                Token::Whitespace(_) => {}
                // It would be read as an alias.
                Token::Word(word) if word.quote_style.is_none() && follows_number(&tokens, &token) => {
                    return Err(Error::Invalid(format!(
                        "SQL syntax error: a number runs into {word}; write 1000 and not 1_000, and \
                         interval '5 minutes' and not 5m"
                    )));
                }
                Token::Number(digits, true) => {
                    return Err(Error::Invalid(format!("SQL syntax error: the number {digits} runs into L")));
                }
                Token::Placeholder(name) => {
                    let is_unnamed = name == "?";
                    let name =
                        if is_unnamed { (placeholders.len() + 1).to_string() } else { name[1..].into() };
                    if is_unnamed && placeholders.contains(&name) {
                        return Err(Error::Invalid(format!(
                            "a ? would be ${name} again: number all parameters, or none"
                        )));
                    }
                    let items = parameters::value_of(&name, params)?.items();
                    let further = items.len().saturating_sub(1);
                    listed += further;
                    bytes += further * ITEM_BYTES
                        + items.iter().filter_map(Param::text).map(str::len).sum::<usize>();
                    if bytes > MAX_SQL_BYTES || placeholders.len() + listed >= MAX_PARAMETERS {
                        return Err(Error::Invalid(
                            "the query has too many parameters, or too large ones".into(),
                        ));
                    }
                    tokens.push(TokenWithSpan::new(Token::Placeholder(format!("${name}")), token.span));
                    if !placeholders.contains(&name) {
                        placeholders.push(name);
                    }
                }
                _ => tokens.push(token),
            }
        }
        Ok(Self { depth: size::check(&tokens)?, tokens, params, bytes, placeholders })
    }

    /// Parses the one statement that the tokens must hold, into the form that the planner is to see.
    pub fn parse(self, functions: &SessionState) -> Result<Statement> {
        let mut statement = self.statement()?;
        rewrite(&mut statement, functions)?;
        Ok(statement)
    }

    /// Parses the one expression that the tokens must hold, as it is written.
    pub fn expression(mut self) -> Result<Expr> {
        position::as_calls(&mut self.tokens)?;
        let parser = Parser::new(&GenericDialect).with_recursion_limit(MAX_NESTING);
        let mut parser = parser.with_tokens_with_locations(self.tokens);
        let expr = parser.parse_expr()?;
        Ok(parser.expect_token(&Token::EOF).map(|_| expr)?)
    }

    fn statement(self) -> Result<Statement> {
        let params = self.params;
        let mut statement = self.any_statement()?;
        match only_reads(&statement) {
            true => parameters::fill(&mut statement, params).map(|()| statement),
            false => show::as_query(&statement).unwrap_or_else(|| Err(read_only())),
        }
    }

    /// Parses the one statement that the tokens must hold, of any kind, and leaves its placeholders in it.
    pub fn any_statement(mut self) -> Result<Statement> {
        parameters::fill_tokens(&mut self.tokens, self.params)?;
        position::as_calls(&mut self.tokens)?;
        words::as_names(&mut self.tokens);
        tolerance::into_conditions(&mut self.tokens)?;
        let parser = Parser::new(&GenericDialect).with_recursion_limit(MAX_NESTING);
        let mut parser = parser.with_tokens_with_locations(self.tokens);
        let mut statements = parser.parse_statements()?;
        // It stops without a word at a stray `END`.
        parser.expect_token(&Token::EOF)?;
        match (statements.pop(), statements.is_empty()) {
            (Some(mut statement), true) => {
                let dialect = self.params.and_then(|params| params.dialect.as_ref());
                dialect.map_or(Ok(()), |it| it.translate(&mut statement)).map(|()| statement)
            }
            (Some(_), false) => Err(Error::Invalid("send one SQL statement at a time".into())),
            (None, _) => Err(Error::Invalid("the query is empty".into())),
        }
    }
}

/// A statement and what it refers to.
pub(crate) struct Parsed {
    pub statement: Statement,
    pub survey: Survey,
}

impl Parsed {
    pub fn new(statement: Statement) -> Result<Arc<Self>> {
        Ok(Arc::new(Self { survey: Survey::of(&statement)?, statement }))
    }

    pub fn may_read_system_tables(&self) -> bool {
        crate::system::schemas().any(|schema| self.survey.words.contains(schema))
    }
}

fn follows_number(earlier: &[TokenWithSpan], token: &TokenWithSpan) -> bool {
    earlier
        .last()
        .is_some_and(|last| matches!(last.token, Token::Number(..)) && last.span.end == token.span.start)
}

fn only_reads(statement: &Statement) -> bool {
    match statement {
        Statement::Explain { statement, format: None, options: None, .. } => {
            matches!(**statement, Statement::Query(_))
        }
        Statement::Query(_) => true,
        _ => false,
    }
}

pub(crate) fn read_only() -> Error {
    Error::Invalid(
        "a query only reads, with SELECT, EXPLAIN, SHOW TABLES or SHOW COLUMNS. The other statements are CREATE, DROP, \
         INSERT, UPDATE, DELETE and TRUNCATE. `windlass query` and a POST run those; the console and a GET do not"
            .into(),
    )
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
