//! Descriptions and units: text for people, which no node needs in order to do the right thing.

use bytes::Bytes;
use windlass_base::ColumnId;

use crate::records::{DESCRIPTION, UNIT};
use crate::{Change, Record, RecordId, Scope, TableSchema};

/// A kind of text about a table or column. It is skip-safe, so it may be set while releases are mixed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Note {
    Description,
    Unit,
}

impl Note {
    /// The change that sets this note on a table or column. Empty text removes it.
    pub fn set(self, scope: Scope, text: &str) -> Change {
        let (tombstone, body) = (text.is_empty(), Bytes::copy_from_slice(text.as_bytes()));
        Change::Attach(Record { id: self.id(), skip_safe: true, tombstone, scope, key: Bytes::new(), body })
    }

    fn id(self) -> RecordId {
        match self {
            Self::Description => DESCRIPTION,
            Self::Unit => UNIT,
        }
    }
}

impl TableSchema {
    /// A note on one of its columns, or with `None` on the table.
    pub fn note(&self, note: Note, column: Option<ColumnId>) -> Option<&str> {
        let scope = column
            .map_or(Scope::Table(self.database, self.id), |id| Scope::Column(self.database, self.id, id));
        str::from_utf8(self.attachments.get(note.id(), scope, &[])?).ok()
    }
}
