//! Bounds on a tree whose views and macros are being written out. The engine's own are on the text that was sent.

use datafusion::sql::sqlparser::ast::Expr;

use crate::error::{Error, Result};

/// A macro that names its argument twice doubles it at each level.
const MAX_EXPRESSIONS: usize = 100_000;
const MAX_SELECTS: usize = 512;
/// Not counting chains of operators, to which a macro adds little.
const MAX_NESTING: usize = 100;

#[derive(Clone, Default)]
pub(super) struct Growth {
    expressions: usize,
    selects: usize,
    nesting: usize,
}

fn nests(expr: &Expr) -> usize {
    usize::from(!matches!(expr, Expr::BinaryOp { .. }))
}

impl Growth {
    pub fn enter(&mut self, expr: &Expr) -> Result {
        self.expressions += 1;
        self.nesting += nests(expr);
        self.check()
    }

    pub fn leave(&mut self, expr: &Expr) {
        self.nesting -= nests(expr);
    }

    pub fn add_select(&mut self) -> Result {
        self.selects += 1;
        self.check()
    }

    fn check(&self) -> Result {
        if self.expressions > MAX_EXPRESSIONS || self.selects > MAX_SELECTS || self.nesting > MAX_NESTING {
            return Err(Error::new(
                "54001",
                "the query is too large or too deep once PostgreSQL's tables and functions are written out",
            ));
        }
        Ok(())
    }
}
