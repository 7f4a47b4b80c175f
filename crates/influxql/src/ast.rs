//! A parsed statement.

use regex::Regex;

#[derive(Debug)]
pub(crate) struct Statement {
    pub body: Body,
    pub database: Option<String>,
    pub retention_policy: Option<String>,
    /// Measurements. Empty means all of them.
    pub from: Vec<Pattern>,
    pub condition: Option<Expr>,
    /// Of the rows of each series.
    pub rows: Window,
}

#[derive(Debug)]
pub(crate) enum Body {
    Select(Select),
    Show(Show),
}

#[derive(Debug)]
pub(crate) enum Show {
    RetentionPolicies,
    Measurements,
    FieldKeys,
    TagKeys,
    TagValues { keys: Vec<Pattern>, negated: bool },
}

#[derive(Debug, Default)]
pub(crate) struct Select {
    /// Each with its alias.
    pub fields: Vec<(Expr, Option<String>)>,
    /// `GROUP BY time(width, offset)`, in nanoseconds.
    pub buckets: Option<(i64, i64)>,
    pub group_by: Vec<Pattern>,
    pub fill: Fill,
    pub descending: bool,
    pub series: Window,
    pub zone: Option<String>,
}

/// What an empty bucket holds.
#[derive(Debug, Default, Clone, PartialEq)]
pub(crate) enum Fill {
    #[default]
    Null,
    /// The bucket is left out.
    None,
    Previous,
    Linear,
    Number(String),
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Window {
    pub limit: Option<u32>,
    pub offset: u32,
}

/// Some names.
#[derive(Debug, Clone)]
pub(crate) enum Pattern {
    Name(String),
    Regex(Regex),
    All,
}

impl Pattern {
    pub fn matches(&self, name: &str) -> bool {
        match self {
            Self::Name(only) => only == name,
            Self::Regex(regex) => regex.is_match(name),
            Self::All => true,
        }
    }

    /// True too if there are no patterns.
    pub fn any_matches(patterns: &[Self], name: &str) -> bool {
        patterns.is_empty() || patterns.iter().any(|pattern| pattern.matches(name))
    }
}

#[derive(Debug, Clone)]
pub(crate) enum Expr {
    /// A column, `*` or a regular expression.
    Names(Pattern),
    String(String),
    Integer(i64),
    Float(f64),
    Boolean(bool),
    /// In nanoseconds.
    Duration(i64),
    /// The function's name is in lower case.
    Call(String, Vec<Expr>),
    Binary(Box<Expr>, &'static str, Box<Expr>),
}

impl Expr {
    pub fn column(&self) -> Option<&str> {
        match self {
            Self::Names(Pattern::Name(name)) => Some(name),
            _ => None,
        }
    }

    /// The value as SQL, if it is a number.
    pub fn number(&self) -> Option<String> {
        match self {
            Self::Integer(integer) => Some(format!("({integer})")),
            Self::Float(float) => Some(format!("({float:?})")),
            _ => None,
        }
    }
}
