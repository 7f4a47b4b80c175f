//! Retention, dropped and renamed fields, row deletions, tokens and notes.

use std::time::Duration;

use windlass_base::ColumnKind::{Float, Integer, Tag};
use windlass_base::{ColumnId, DatabaseId, Level, TableId};
use windlass_catalog::{
    Change, Database, Grant, MAX_DELETES_PER_TABLE, Note, Part, Refusal, RowFilter, SUPPORTED_LEVEL, Scope,
    Token,
};

use crate::model::{Model, ensure};

const DB: DatabaseId = DatabaseId(1);
const T: TableId = TableId(1);
const OTHER: TableId = TableId(2);
const TAG: ColumnId = ColumnId(0);
const FIELD: ColumnId = ColumnId(1);

fn cluster(level: Level) -> Model {
    let mut model = Model::new(level, &[("a", level)]);
    let columns = [("site", Tag), ("f", Integer), ("g", Float)];
    model.commit(vec![ensure("db", "t", &columns), ensure("db", "other", &columns)]).unwrap();
    model
}

fn database(model: &Model) -> &Database {
    model.catalog.database(DB).unwrap()
}

fn drop_field(column: ColumnId) -> Change {
    Change::DropField { database: DB, table: T, column }
}

fn rename(column: ColumnId, name: &str) -> Change {
    Change::RenameField { database: DB, table: T, column, name: name.into() }
}

fn delete(first: i64, last: i64, tags: &[(ColumnId, &str)], nonce: u64) -> Change {
    let tags = tags.iter().map(|&(column, value)| (column, value.into())).collect();
    Change::DeleteRows { database: DB, table: T, rows: RowFilter { first, last, tags }, nonce }
}

fn retention(table: Option<TableId>, retention: Option<Duration>) -> Change {
    Change::SetRetention { database: DB, table, retention, now: 100 }
}

fn token(name: &str, hash: u8) -> Token {
    let grants = vec![Grant { database: Some("db".into()), read: false, write: true }];
    Token { name: name.into(), hash: [hash; 32], grants, created_at: 0, terms: Default::default() }
}

fn each_gated_change() -> [Change; 6] {
    [
        retention(None, Some(Duration::from_secs(1))),
        rename(FIELD, "h"),
        drop_field(FIELD),
        delete(0, 1, &[], 1),
        Change::CreateToken(token("k", 1)),
        Change::RevokeToken { hash: [1; 32] },
    ]
}

#[test]
fn only_notes_get_past_a_node_of_the_first_release() {
    let mut model = cluster(Level(22));
    for change in each_gated_change() {
        let Err(Refusal::Gated(gate)) = model.commit(change) else { panic!("it passed the gate") };
        assert_eq!((gate.committed, gate.blockers[0].name.as_str()), (Level(22), "a"));
    }
    model.commit(Note::Unit.set(Scope::Column(DB, T, FIELD), "rpm")).unwrap();
    let schema = model.part(Part::table(DB, T)).into_table().unwrap();
    assert_eq!([Some(FIELD), None].map(|column| schema.note(Note::Unit, column)), [Some("rpm"), None]);
}

#[test]
fn a_resent_change_writes_nothing() {
    let mut model = cluster(SUPPORTED_LEVEL);
    for change in each_gated_change() {
        let expected = model.catalog.sequence().next();
        (0..2).for_each(|_| model.commit(change.clone()).unwrap());
        assert_eq!(model.catalog.sequence(), expected, "{change:?}");
    }
}

#[test]
fn a_tables_retention_overrides_its_databases() {
    let mut model = cluster(SUPPORTED_LEVEL);
    let mut kept_from = |change| {
        model.commit(change).unwrap();
        [T, OTHER].map(|table| database(&model).kept_from(table, 100))
    };
    assert_eq!(kept_from(retention(Some(T), Some(Duration::from_nanos(10)))), [90, i64::MIN]);
    assert_eq!(kept_from(retention(None, Some(Duration::from_nanos(3)))), [90, 97]);
    assert_eq!(kept_from(retention(Some(T), Some(Duration::MAX))), [i64::MIN, 97]);
    assert_eq!(kept_from(retention(Some(T), None)), [97, 97]);

    assert_eq!(database(&model).shortest_retention(), Some(Duration::from_nanos(3)));
    assert!(model.commit(retention(None, Some(Duration::ZERO))).is_err());
}

#[test]
fn a_dropped_field_can_come_back_with_another_type_and_a_new_id() {
    let mut model = cluster(SUPPORTED_LEVEL);
    let unit = Note::Unit.set(Scope::Column(DB, T, FIELD), "rpm");
    model.commit(vec![unit.clone(), drop_field(FIELD), ensure("db", "t", &[("f", Float)])]).unwrap();
    let schema = model.part(Part::table(DB, T)).into_table().unwrap();
    assert_eq!(schema.column("f").map(|column| (column.id, column.kind)), Some((ColumnId(3), Float)));
    assert_eq!(
        (schema.column_by_id(FIELD), schema.column_count(), schema.attachments.iter().len()),
        (None, 3, 0)
    );
    assert!(database(&model).rules(T).is_field_dropped(FIELD));
    assert!(matches!(model.commit(unit), Err(Refusal::NotFound(_))));
    assert!(matches!(model.commit(drop_field(TAG)), Err(Refusal::Invalid(_))));
}

#[test]
fn a_field_is_renamed_only_to_a_free_and_legal_name() {
    let mut model = cluster(SUPPORTED_LEVEL);
    assert!(matches!(model.commit(rename(FIELD, "g")), Err(Refusal::Exists(_))));
    for change in [rename(FIELD, "time"), rename(FIELD, ""), rename(TAG, "x")] {
        assert!(matches!(model.commit(change), Err(Refusal::Invalid(_))));
    }
    model.commit(vec![rename(FIELD, "h"), rename(ColumnId(2), "f")]).unwrap();
    assert_eq!(model.columns("db", "t").unwrap(), ["site", "h", "f"]);
}

#[test]
fn changes_to_data_invalidate_earlier_stamps_of_that_table_alone() {
    let mut model = cluster(SUPPORTED_LEVEL);
    for change in [rename(FIELD, "h"), drop_field(FIELD), delete(0, 1, &[], 1)] {
        let stamp = model.catalog.sequence();
        model.commit(change).unwrap();
        let invalidated = |stamp, table| model.catalog.tables_invalidated_since(DB, stamp, [table]);
        assert!(invalidated(stamp, T) && !invalidated(stamp, OTHER) && !invalidated(stamp.next(), T));
    }
}

#[test]
fn deletions_are_bounded_and_a_wider_one_replaces_those_it_covers() {
    let mut model = cluster(SUPPORTED_LEVEL);
    let full = (0..MAX_DELETES_PER_TABLE as i64).map(|time| delete(time, time, &[(TAG, "a")], 1));
    model.commit(full.collect::<Vec<_>>()).unwrap();
    let stamp = model.catalog.sequence();
    assert!(matches!(model.commit(delete(0, 5, &[(TAG, "b")], 2)), Err(Refusal::Limit(_))));
    model.commit(delete(1, i64::MAX, &[], 3)).unwrap();
    let rules = database(&model).rules(T);
    assert_eq!((rules.deletes.len(), rules.deletes_after(stamp).len()), (2, 1));
    assert_eq!(rules.deletes_after(stamp.next()), []);

    let senseless = [
        delete(1, 0, &[], 4),
        delete(0, 1, &[(FIELD, "1")], 4),
        delete(0, 1, &[(TAG, "")], 4),
        delete(0, 1, &[(TAG, "a"), (TAG, "b")], 4),
    ];
    for change in senseless {
        assert!(matches!(model.commit(change), Err(Refusal::Invalid(_))));
    }
}

#[test]
fn a_token_allows_what_it_was_granted_until_it_is_revoked() {
    let mut model = cluster(SUPPORTED_LEVEL);
    model.commit(Change::CreateToken(token("k", 1))).unwrap();
    assert!(matches!(model.commit(Change::CreateToken(token("k", 2))), Err(Refusal::Exists(_))));
    let found = model.catalog.token(&[1; 32]).unwrap();
    assert!(found.may_write("db") && !found.may_read("db") && !found.may_write("db2"));
    model.commit(vec![Change::RevokeToken { hash: [1; 32] }, Change::CreateToken(token("k", 2))]).unwrap();
    assert_eq!((model.catalog.token(&[1; 32]), model.catalog.tokens().count()), (None, 1));
}

#[test]
fn what_has_expired_stays_expired_when_retention_is_lengthened() {
    let mut model = cluster(SUPPORTED_LEVEL);
    let mut set = |table, nanos: Option<u64>| {
        let stamp = model.catalog.sequence();
        model.commit(retention(table, nanos.map(Duration::from_nanos))).unwrap();
        [T, OTHER].map(|table| {
            let all = database(&model).expiries(table).collect::<Vec<_>>();
            let newest = all.iter().any(|&(sequence, _)| sequence > stamp);
            assert_eq!(model.catalog.tables_invalidated_since(DB, stamp, [table]), newest);
            all.into_iter().map(|(_, before)| before).collect::<Vec<_>>()
        })
    };
    assert_eq!(set(None, Some(10)), [[], []]);
    assert_eq!(set(Some(T), Some(5)), [[], []]);
    assert_eq!(set(None, Some(20)), [vec![], vec![90]]);
    assert_eq!(set(Some(T), None), [vec![95], vec![90]]);
    assert_eq!(set(None, Some(1)), [vec![95], vec![90]]);
    assert_eq!(set(None, None), [vec![99, 95], vec![99]]);
}

#[test]
fn a_token_with_terms_of_a_later_release_is_refused_yet_can_be_listed_and_revoked() {
    let level = windlass_catalog::SUPPORTED_LEVEL;
    let mut model = Model::new(level, &[("a", level)]);
    let mut later = token("later", 1);
    later.terms.unknown.push((9, "only on Sundays".into()));
    model.commit(later.clone().creation()).unwrap();
    assert_eq!(
        (model.catalog.token(&later.hash), model.catalog.tokens().next()),
        (None, Some(later.clone()))
    );
    model.commit(Change::RevokeToken { hash: later.hash }).unwrap();
    assert_eq!(model.catalog.tokens().count(), 0);
}

#[test]
fn the_latest_deeds_are_held_in_order_and_each_once() {
    use windlass_catalog::{Deed, MAX_DEEDS, SUPPORTED_LEVEL};
    let mut model = Model::new(SUPPORTED_LEVEL, &[("a", SUPPORTED_LEVEL)]);
    let nonces = (0..MAX_DEEDS as u64 + 5).rev();
    for nonce in nonces.clone().flat_map(|nonce| [nonce, nonce]) {
        model.commit(Change::Record(Deed { nonce, ..Deed::default() })).unwrap();
    }
    assert!(model.catalog.deeds().map(|deed| deed.nonce).eq(nonces.skip(5)));
}
