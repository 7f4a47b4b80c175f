//! Records that only store a value.

use bytes::Bytes;
use imbl::OrdMap;

use crate::wire::Wire;
use crate::{RawRecord, Record, RecordId, Scope};

/// The newest record for each type, scope and key, kept byte for byte.
///
/// Skip-safe records live here whether or not this binary knows them, and so do gated settings. The
/// code that cares about a type looks it up and decodes its body; checkpoints need not know how.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Attachments(OrdMap<(RecordId, Scope, Bytes), Record>);

impl Attachments {
    /// The body stored under one key.
    pub fn get(&self, id: RecordId, scope: Scope, key: &[u8]) -> Option<&Bytes> {
        if self.0.is_empty() {
            return None;
        }
        self.0.get(&(id, scope, Bytes::copy_from_slice(key))).map(|record| &record.body)
    }

    /// The records of one type, by scope and key.
    pub fn of_type(&self, id: RecordId) -> impl Iterator<Item = &Record> {
        let from_first = self.0.range((id, Scope::Cluster, Bytes::new())..);
        from_first.map(|(_, record)| record).take_while(move |record| record.id == id)
    }

    /// Every record, by type, scope and key.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Record> {
        self.0.values()
    }

    pub(crate) fn apply(&mut self, record: &RawRecord<'_>) {
        let record = record.to_record();
        let key = (record.id, record.scope, record.key.clone());
        if record.tombstone {
            self.0.remove(&key);
        } else {
            self.0.insert(key, record);
        }
    }

    pub(crate) fn drop_scope(&mut self, scope: Scope) {
        // Type by type, so that it costs the same however many other scopes there are.
        let mut id = RecordId(0);
        while let Some((key, _)) = self.0.get_next(&(id, scope, Bytes::new())) {
            id = match key.clone() {
                key if key.1 == scope => self.0.remove(&key).map_or(id, |record| record.id),
                (found, ..) if found > id => found,
                _ if id.0 == u16::MAX => return,
                _ => RecordId(id.0 + 1),
            };
        }
    }

    pub(crate) fn write(&self, out: &mut Vec<u8>) {
        self.iter().for_each(|record| record.put(out));
    }
}
