//! Rollups, and the times by which they take over from raw rows.

use std::time::Duration;

use windlass_base::ColumnKind::Float;
use windlass_base::{DatabaseId, TableId};
use windlass_catalog::{Change, Database, Refusal, RollupChange, RowFilter, SUPPORTED_LEVEL};

use crate::model::{Model, change_rollups as change, create_rollup as create, ensure};

const DB: DatabaseId = DatabaseId(1);
const T: TableId = TableId(1);
const SECOND: i64 = 1_000_000_000;

fn retain(table: Option<TableId>, seconds: u64, now: i64) -> Change {
    Change::SetRetention {
        database: DB,
        table,
        retention: Some(Duration::from_secs(seconds)),
        now: now * SECOND,
    }
}

fn delete(start: i64, stop: i64) -> Change {
    let rows = RowFilter { first: start * SECOND, last: stop * SECOND - 1, tags: Vec::new() };
    Change::DeleteRows { database: DB, table: T, rows, nonce: 0 }
}

fn database(model: &Model) -> &Database {
    model.catalog.database(DB).unwrap()
}

/// A rollup of ten seconds, under a retention of a hundred.
fn rolled_up() -> Model {
    let mut model = Model::new(SUPPORTED_LEVEL, &[("a", SUPPORTED_LEVEL)]);
    model.commit(ensure("db", "t", &[("f", Float)])).unwrap();
    model.commit(create("ten", 10, &[], 0)).unwrap();
    model.commit(retain(None, 100, 0)).unwrap();
    model
}

fn seal(model: &mut Model) {
    model.commit(change(RollupChange::Seal { through: model.catalog.sequence() })).unwrap();
}

#[test]
fn raw_rows_may_go_only_once_their_whole_bucket_is_sealed() {
    let mut model = rolled_up();
    let (now, before) = (1005 * SECOND, model.catalog.sequence());
    assert!(database(&model).rollups_lag(now));
    model.commit(change(RollupChange::Close { now })).unwrap();
    assert!(!database(&model).rollups_lag(now));
    assert!(model.catalog.tables_invalidated_since(DB, before, [T]));
    assert_eq!(database(&model).open_from(Some(T)), 905 * SECOND);
    // Shards that were asked before the closing have not rolled it up.
    model.commit(change(RollupChange::Seal { through: before })).unwrap();
    assert_eq!(database(&model).stored_from(T, now), i64::MIN);
    seal(&mut model);
    assert_eq!(database(&model).stored_from(T, i64::MAX), 900 * SECOND);
}

#[test]
fn a_deletion_may_not_cut_a_closed_bucket() {
    let mut model = rolled_up();
    model.commit(delete(13, 27)).unwrap();
    model.commit(change(RollupChange::Close { now: 1005 * SECOND })).unwrap();
    for (start, stop, is_granted) in [(30, 50, true), (33, 50, false), (30, 899, false), (890, 901, true)] {
        assert_eq!(model.commit(delete(start, stop)).is_ok(), is_granted, "{start} to {stop}");
    }
}

#[test]
fn what_has_expired_stays_so_through_a_lengthening_and_the_drop_of_the_rollup() {
    let mut model = rolled_up();
    model.commit(retain(None, 5000, 1005)).unwrap();
    let found = database(&model);
    assert_eq!((found.shown_from(T, 1005 * SECOND), found.expiries(T).count()), (905 * SECOND, 0));
    model.commit(create("later", 60, &[T], 1006 * SECOND)).unwrap();
    assert_eq!(database(&model).rollup_named("later").unwrap().counts_from(T), 905 * SECOND);
    for id in database(&model).rollups().iter().map(|rollup| rollup.id).collect::<Vec<_>>() {
        model.commit(change(RollupChange::Destroy { id, until: None })).unwrap();
    }
    let expiries: Vec<_> = database(&model).expiries(T).collect();
    assert!(expiries.contains(&(model.catalog.sequence(), 905 * SECOND)), "{expiries:?}");
    assert_eq!(database(&model).open_from(Some(T)), i64::MIN);
}

#[test]
fn a_new_table_with_a_retention_of_its_own_takes_its_history() {
    let mut model = rolled_up();
    model.commit(change(RollupChange::Close { now: 1005 * SECOND })).unwrap();
    seal(&mut model);
    model.commit(ensure("db", "alarms", &[("f", Float)])).unwrap();
    let alarms = TableId(2);
    model.commit(vec![retain(Some(alarms), 5000, 1006), retain(Some(T), 5000, 1006)]).unwrap();
    let found = database(&model);
    assert_eq!([T, alarms].map(|table| found.open_from(Some(table))), [906 * SECOND, i64::MIN]);
    assert_eq!(found.stored_from(alarms, i64::MAX), i64::MIN);
}

#[test]
fn a_name_means_one_thing() {
    let mut model = rolled_up();
    model.commit(Change::EnsureDatabase { name: "db/weekly".into() }).unwrap();
    for (name, every) in [("ten", 20), ("weekly", 10), ("system", 10), ("a.b", 10), ("", 10), ("none", 0)] {
        assert!(model.commit(create(name, every, &[], 0)).is_err(), "{name}");
    }
    assert!(model.commit(Change::EnsureDatabase { name: "db/ten".into() }).is_err());
    let id = database(&model).rollups()[0].id;
    model.commit(vec![change(RollupChange::Hide { id, until: 7 }), create("ten", 20, &[], 0)]).unwrap();
    let unhide = |name: &str| change(RollupChange::Unhide { id, name: name.into() });
    assert!(matches!(model.commit(unhide("ten")), Err(Refusal::Exists(_))));
    let overdue = model.catalog.overdue(7).next().unwrap();
    model.commit(vec![unhide("old"), overdue]).unwrap();
    assert_eq!(database(&model).listed_rollups().count(), 2);
}

#[test]
fn a_table_that_a_period_has_cost_rows_is_not_reopened() {
    let alarms = TableId(2);
    for shortened in [Some(alarms), None] {
        let mut model = rolled_up();
        model.commit(ensure("db", "alarms", &[("f", Float)])).unwrap();
        model.commit(retain(shortened, 10, 1000)).unwrap();
        for seconds in [5000, 6000] {
            model.commit(retain(Some(alarms), seconds, 1001)).unwrap();
            assert_eq!(database(&model).open_from(Some(alarms)), 991 * SECOND, "{shortened:?}");
        }
    }
}

#[test]
fn inheriting_a_period_that_is_not_final_yet_has_its_own_time_to_undo() {
    let mut model = rolled_up();
    let undoable = |model: &Model, change, until| model.catalog.undoable(&change, until).unwrap();
    model.commit(retain(Some(T), 100, 0)).unwrap();
    model.commit(undoable(&model, retain(None, 10, 0), 5)).unwrap();
    let inherit = Change::SetRetention { database: DB, table: Some(T), retention: None, now: 0 };
    model.commit(undoable(&model, inherit, 9)).unwrap();
    model.commit(model.catalog.overdue(5).collect::<Vec<_>>()).unwrap();
    let periods = [database(&model).shown_retention_of(T), database(&model).retention_of(T)];
    assert_eq!(periods, [10, 100].map(|seconds| Some(Duration::from_secs(seconds))));
}

#[test]
fn an_expiry_from_before_a_rollup_outlives_later_ones() {
    let other = TableId(2);
    for (table, covered) in [(None, &[][..]), (None, &[T]), (Some(T), &[]), (Some(T), &[T])] {
        let mut model = Model::new(SUPPORTED_LEVEL, &[("a", SUPPORTED_LEVEL)]);
        model.commit(vec![ensure("db", "t", &[]), ensure("db", "other", &[])]).unwrap();
        let expire_and_lengthen = |model: &mut Model, now| {
            [100, 5000].into_iter().for_each(|seconds| model.commit(retain(table, seconds, now)).unwrap());
        };
        let expired = |model: &Model, table| database(model).expiries(table).map(|it| it.1 / SECOND).max();
        let destroy_oldest = |model: &mut Model| {
            let id = database(model).rollups()[0].id;
            model.commit(change(RollupChange::Destroy { id, until: None })).unwrap();
        };
        expire_and_lengthen(&mut model, 1000);
        for name in ["one", "two"] {
            model.commit(create(name, 10, covered, 1000 * SECOND)).unwrap();
        }
        expire_and_lengthen(&mut model, 2000);
        assert_eq!((expired(&model, T), database(&model).open_from(Some(T))), (Some(900), 1900 * SECOND));
        assert_eq!(database(&model).rules(T).retention.is_some(), table.is_some());
        destroy_oldest(&mut model);
        assert_eq!(expired(&model, T), Some(900), "{table:?} {covered:?}");
        destroy_oldest(&mut model);
        assert_eq!([T, other].map(|it| expired(&model, it)), [Some(1900), table.is_none().then_some(1900)]);
    }
}
