//! Push-down: which SQL expressions a [`windlass_scan::Scan`] can compute, and how.
//!
//! Both routes use this and nothing else to build scans. The direct route passes expressions as they were
//! written; the general route passes them after DataFusion has added casts and folded constants. Every
//! function here answers `None` unless the owners would compute exactly what DataFusion would.

mod constant;
mod filter;
mod formula;
mod grain;
mod keys;
mod output;

pub(crate) use constant::Constants;
use datafusion::logical_expr::Expr;
pub(crate) use filter::times_that_pass;
pub(crate) use formula::Formulas;
pub use grain::zone_grain;
pub(crate) use grain::{DAY, HOUR, MINUTE, SECOND, common_grain};
pub(crate) use keys::FieldKeys;
pub(crate) use output::{MAX_TOP_ROWS, Order, Pick, Wanted};
use windlass_catalog::TableSchema;
use windlass_scan::{Column, Scan};

use crate::table::TIME;

/// Translates expressions over one table.
#[derive(Clone, Copy)]
pub(crate) struct Pusher<'a> {
    pub table: &'a TableSchema,
    pub constants: Constants,
    /// `None` before coercion, and while some owner may not know formulas.
    pub formulas: Option<&'a Formulas>,
}

/// A stored value of a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stored {
    Time,
    Column(Column),
}

impl Pusher<'_> {
    /// What `expr` reads, if it is a bare column.
    pub fn stored(&self, expr: &Expr) -> Option<Stored> {
        match expr {
            Expr::Alias(alias) => self.stored(&alias.expr),
            Expr::Column(column) => self.named(&column.name),
            _ => None,
        }
    }

    pub fn named(&self, name: &str) -> Option<Stored> {
        match name {
            TIME => Some(Stored::Time),
            _ => self.table.column(name).map(|it| Stored::Column(Column { id: it.id, kind: it.kind })),
        }
    }

    fn column(&self, expr: &Expr) -> Option<Column> {
        match self.stored(expr)? {
            Stored::Column(column) => Some(column),
            Stored::Time => None,
        }
    }

    /// A scan of the rows that pass all of `terms`, with no output yet.
    pub fn filtered<'e>(&self, terms: impl IntoIterator<Item = &'e Expr>) -> Option<Scan> {
        let mut scan = Scan::rows(self.table.id, Vec::new());
        terms.into_iter().try_for_each(|term| self.restrict(&mut scan, term))?;
        Some(scan)
    }
}
