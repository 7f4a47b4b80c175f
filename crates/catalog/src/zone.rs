//! The zone that each node was started in.
//!
//! It is a note under the node's name, so that it is known of a node that is down, or that runs an earlier release again.

use bytes::Bytes;

use crate::records::{LIVENESS, ZONE};
use crate::{Catalog, Change, Member, Record, Scope};

fn note(name: &[u8], zone: Option<&str>) -> Change {
    let (key, body) = (Bytes::copy_from_slice(name), Bytes::copy_from_slice(zone.unwrap_or("").as_bytes()));
    Change::Attach(Record {
        id: ZONE,
        skip_safe: true,
        tombstone: zone.is_none(),
        scope: Scope::Cluster,
        key,
        body,
    })
}

impl Catalog {
    pub fn zone_of(&self, name: &str) -> Option<&str> {
        str::from_utf8(self.attachments.get(ZONE, Scope::Cluster, name.as_bytes())?).ok()
    }

    pub fn is_zone(&self, name: &str) -> bool {
        self.attachments.of_type(ZONE).any(|it| it.body == name)
    }

    /// Whether calls between two members are known to cross from one zone to another, at a level that goes by zones.
    pub fn are_zones_apart(&self, one: &Member, other: &Member) -> bool {
        self.level >= LIVENESS.level()
            && self.zone_of(&one.name).zip(self.zone_of(&other.name)).is_some_and(|(one, other)| one != other)
    }

    /// The changes, if any are needed, that put a node in a zone and remove the notes of forgotten nodes.
    pub fn note_zone(&self, name: &str, zone: Option<&str>) -> Vec<Change> {
        let known = |key: &&Bytes| str::from_utf8(key).is_ok_and(|it| self.last_run_of(it).is_some());
        let forgotten = self.attachments.of_type(ZONE).map(|it| &it.key).filter(|key| !known(key));
        let own = (self.zone_of(name) != zone).then(|| note(name.as_bytes(), zone));
        forgotten.map(|key| note(key, None)).chain(own).collect()
    }
}

#[test]
fn the_note_is_pinned() {
    let Change::Attach(record) = note(b"db1", Some("west")) else { panic!("it is no note") };
    assert_eq!((record.id.0, &record.key[..], &record.body[..]), (32_780, &b"db1"[..], &b"west"[..]));
}
