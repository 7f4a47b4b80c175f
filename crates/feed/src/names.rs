//! What IDs were called at a cursor's place, and which of them its consumer follows.

use std::sync::Arc;

use windlass_base::{ColumnKind, DatabaseId, HashMap, Sequence, TableId};
use windlass_catalog::{Catalog, Happened, Happening, Scope, TableSchema};
use windlass_log::Log;
use windlass_scan::Column;

use crate::Error;

/// A table as it was.
pub(crate) struct Table {
    pub schema: Arc<TableSchema>,
    /// What it has for each name that the condition reads, and those columns.
    pub kinds: Vec<Option<ColumnKind>>,
    pub tested: Vec<Column>,
}

/// It holds until the cursor passes an entry, or something in the database is dropped or renamed.
#[derive(Default)]
pub(crate) struct Names {
    as_of: (Sequence, Sequence),
    /// `None` for one that has been destroyed, or is not followed.
    tables: HashMap<TableId, Option<Table>>,
}

impl Names {
    pub fn renew(&mut self, as_of: (Sequence, Sequence)) {
        if std::mem::replace(&mut self.as_of, as_of) != as_of {
            self.tables.clear();
        }
    }

    pub fn knows(&self, table: TableId) -> bool {
        self.tables.contains_key(&table)
    }

    pub fn get(&self, table: TableId) -> Option<&Table> {
        self.tables.get(&table)?.as_ref()
    }

    pub fn add(&mut self, id: TableId, schema: Option<Arc<TableSchema>>, read: &[String]) {
        let table = schema.map(|schema| {
            let columns = || read.iter().map(|name| schema.column(name));
            let kinds = columns().map(|it| Some(it?.kind)).collect();
            let tested = columns().flatten().map(|it| Column { id: it.id, kind: it.kind }).collect();
            Table { schema, kinds, tested }
        });
        self.tables.insert(id, table);
    }
}

/// A table as it was before `later`, unless it has been destroyed.
pub(crate) async fn table_before(
    log: &Log,
    catalog: &Catalog,
    (database, table): (DatabaseId, TableId),
    later: &[Arc<Happened>],
) -> Result<Option<Arc<TableSchema>>, Error> {
    Ok(log.table_by_id(database, table).await?.map(|it| it.before(later.iter().map(Arc::as_ref), catalog)))
}

/// The tables that may have had a name at any time since `later` began.
pub(crate) async fn bearers(
    log: &Log,
    database: DatabaseId,
    name: &str,
    later: &[Arc<Happened>],
) -> Result<Vec<TableId>, Error> {
    let present = log.table(database, name).await?.map(|it| it.id);
    Ok(dropped_tables(later).filter(|it| **it.1 == *name).map(|it| it.0).chain(present).collect())
}

/// For each table, the places in `happened` of what has given or taken a name.
pub(crate) fn renamings(happened: &[Arc<Happened>]) -> HashMap<TableId, Vec<usize>> {
    let mut places = HashMap::<_, Vec<_>>::default();
    for (at, it) in happened.iter().enumerate() {
        if let Happening::Dropped { .. } | Happening::Renamed { .. } | Happening::Undropped { .. } = it.what
            && let Some((_, table)) = it.scope.table()
        {
            places.entry(table).or_default().push(at);
        }
    }
    places
}

pub(crate) fn dropped_tables(happened: &[Arc<Happened>]) -> impl Iterator<Item = (TableId, &Arc<str>)> {
    happened.iter().filter_map(|it| match (it.scope, &it.what) {
        (Scope::Table(_, table), Happening::Dropped { name, .. }) => Some((table, name)),
        _ => None,
    })
}
