//! Deletions of the rows that have a tag, whatever its value.
//!
//! Release 0.8.1 takes one for a deletion of nothing. So the level must not fall while one is in force, nor while the past
//! has a state in which one was. A *mark* stands for those until then.

use windlass_base::Sequence;

use crate::past::setting;
use crate::records::ANY_VALUE;
use crate::wire::Wire;
use crate::{Catalog, Change, Record, RowDelete, Scope};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AnyValueMark {
    /// The last that put such a deletion in force. As its key, it keeps a late change from ending a newer mark.
    pub entry: Sequence,
    /// One after which none was in force.
    pub retired_by: Option<Sequence>,
}

impl AnyValueMark {
    pub(crate) fn record(self, stands: bool) -> Record {
        setting(ANY_VALUE, Scope::Cluster, &self.entry.encode(), stands.then(|| self.retired_by.encode()))
    }

    pub fn note(self) -> Change {
        Change::Attach(self.record(true))
    }

    pub fn forget(self) -> Change {
        Change::Attach(self.record(false))
    }
}

impl Catalog {
    pub fn any_value_marks(&self) -> impl Iterator<Item = AnyValueMark> {
        let read = |it: &Record| {
            Some(AnyValueMark {
                entry: Wire::decode(&it.key).ok()?,
                retired_by: Wire::decode(&it.body).ok()?,
            })
        };
        self.attachments.of_type(ANY_VALUE).filter_map(read)
    }

    /// Whether such a deletion is in force, or a restore or an undelete is under way, which may go by one.
    pub fn may_delete_any_value(&self) -> bool {
        let mut rules = self.databases().flat_map(|it| it.tables_with_rules());
        self.grafts().next().is_some() || rules.any(|it| it.1.deletes.iter().any(takes_any_value))
    }

    /// Whether a final one is on record, since some of the past may have its rows.
    pub fn scrubs_any_value(&self) -> bool {
        self.databases().any(|database| {
            let echoes = database.echoes().map(|it| it.delete);
            database.finals().map(|it| it.delete).chain(echoes).any(|it| takes_any_value(&it))
        })
    }
}

fn takes_any_value(delete: &RowDelete) -> bool {
    delete.rows.takes_any_value()
}
