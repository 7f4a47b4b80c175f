//! For each release, a short life of a cluster that uses every record, change and refusal it added.
//!
//! What each produced at its release is in `released/`, so a released history may not be edited.

use windlass_base::{ColumnId, ColumnKind, DatabaseId, Epoch, Incarnation, Level, ShardId, TableId};
use windlass_catalog::{Blocker, Change, Gate, NodeInfo, Position, Record, RecordId, Refusal, Scope};

use crate::model::{Model, ensure};

pub struct History {
    pub release: &'static str,
    pub level: Level,
    pub model: Model,
    pub changes: Vec<Change>,
    pub refusals: Vec<Refusal>,
}

/// Oldest first.
pub fn histories() -> Vec<History> {
    vec![release_0_1_0()]
}

/// A skip-safe record of a type that no release will know. An empty body deletes.
pub fn note(scope: Scope, key: &'static str, body: &'static str) -> Change {
    let (id, tombstone) = (RecordId(60_000), body.is_empty());
    Change::Attach(Record { id, skip_safe: true, tombstone, scope, key: key.into(), body: body.into() })
}

fn release_0_1_0() -> History {
    let (old, new, database) = (Level(21), Level(22), DatabaseId(1));
    let mut model =
        Model::new(old, &[("a", old), ("b", new), ("c", old), ("d", old), ("a", new), ("e", new)]);
    let every_kind = ["t", "f", "i", "u", "b", "s"].into_iter().zip(ColumnKind::ALL).collect::<Vec<_>>();
    let [b, c, d, a, e] = [2, 3, 4, 5, 6].map(Incarnation);
    let mut changes = vec![
        ensure("wind", "turbine", &every_kind),
        ensure("wind", "turbine", &[("WMET_HorWdSpd", ColumnKind::Float)]),
        ensure("wind", "mast", &[("höhe", ColumnKind::Float)]),
        Change::EnsureDatabase { name: "solar/weekly".into() },
        Change::EnsureDatabase { name: "tide".into() },
        note(Scope::Cluster, "kept", "1"),
        note(Scope::Database(database), "deleted", "2"),
        note(Scope::Database(database), "deleted", ""),
        note(Scope::Database(DatabaseId(2)), "dropped", "3"),
        note(Scope::Table(database, TableId(1)), "replaced", "4"),
        note(Scope::Table(database, TableId(1)), "replaced", "5"),
        note(Scope::Column(database, TableId(1), ColumnId(6)), "unit", "m/s"),
        note(Scope::Table(database, TableId(2)), "dropped", "6"),
        Change::DropTable { database, table: TableId(2) },
        Change::DropDatabase { database: DatabaseId(2) },
        Change::Drain { member: c },
        Change::Leave { member: c },
        Change::Evict { member: d },
        Change::Forget { name: "d".into() },
        Change::Hold,
        Change::Resume,
        Change::Hold,
        Change::Raise { level: new, despite_hold: true },
        Change::Assign { shard: ShardId(1), expected: Epoch(8), owner: a, home: Some("e".into()) },
        Change::Split {
            shard: ShardId(1),
            expected: Epoch(31),
            at: Position::new(TableId(1), 1 << 63),
            owners: [b, e],
        },
        Change::Evict { member: e },
        Change::Drain { member: b },
    ];
    changes.iter().for_each(|change| model.commit(change.clone()).unwrap());

    let node = NodeInfo { name: "n".into(), url: "u".into(), peer_address: "p".into(), version: "v".into() };
    changes.push(Change::Join { node, follows: Some(a), level: new, joined_at: -1, nonce: 300 });
    let blockers = vec![Blocker { name: "n".into(), version: "v".into(), level: old }];
    let (existing, wanted) = (ColumnKind::Tag, ColumnKind::Float);
    let refusals = vec![
        Refusal::ColumnConflict { table: "t".into(), column: "c".into(), existing, wanted },
        Refusal::Invalid("i".into()),
        Refusal::Limit("l".into()),
        Refusal::NotFound("n".into()),
        Refusal::NotMember(a),
        Refusal::Moved(ShardId(1)),
        Refusal::Gated(Gate {
            feature: "f".into(),
            required: new,
            committed: old,
            blockers: blockers.clone(),
            held: true,
        }),
        Refusal::BinaryTooOld { supported: old, committed: new },
        Refusal::RaiseBlocked { level: new, blockers },
        Refusal::Held,
        Refusal::Overtaken,
    ];
    History { release: "0.1.0", level: new, model, changes, refusals }
}
