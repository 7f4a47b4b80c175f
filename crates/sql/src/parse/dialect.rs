//! Another dialect of SQL, as a step between the parser and the planner.

use std::fmt;
use std::sync::Arc;

use datafusion::sql::sqlparser::ast::Statement;

use crate::Result;

type Translate = dyn Fn(&mut Statement) -> Result<()> + Send + Sync;

/// Puts a statement in the engine's words. It works on the one tree that the engine parses, since a tree that is printed
/// does not always read back the same.
///
/// It runs within the statement's limits, before the placeholders are filled. It must bound what it adds to the tree.
#[derive(Clone)]
pub struct Dialect(Arc<Translate>);

impl Dialect {
    pub fn new(translate: impl Fn(&mut Statement) -> Result<()> + Send + Sync + 'static) -> Self {
        Self(Arc::new(translate))
    }

    pub fn translate(&self, statement: &mut Statement) -> Result<()> {
        self.0(statement)
    }
}

impl fmt::Debug for Dialect {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Dialect")
    }
}

impl PartialEq for Dialect {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}
