//! Changes that the coordinator makes as their senders meant them.

use std::time::Duration;

use windlass_base::ColumnKind::{Float, Tag};
use windlass_base::{ColumnId, DatabaseId, Sequence, TableId};
use windlass_catalog::wire::Wire;
use windlass_catalog::{Change, Deed, Hint, Note, Part, SUPPORTED_LEVEL, Scope};

use crate::model::{Model, create_rollup, ensure};

const PLANT: DatabaseId = DatabaseId(1);
const FIRST: TableId = TableId(1);
const DAY: Option<Duration> = Some(Duration::from_secs(86_400));

fn plant() -> Model {
    let mut model = Model::new(SUPPORTED_LEVEL, &[("a", SUPPORTED_LEVEL)]);
    model.commit(Change::EnsureDatabase { name: "plant".into() }).unwrap();
    model
}

fn retain(table: Option<TableId>, retention: Option<Duration>) -> Change {
    Change::SetRetention { database: PLANT, table, retention, now: 0 }
}

fn empty(model: &mut Model, table: TableId) {
    let hide = Change::Hide { scope: Scope::Table(PLANT, table), until: 9, keep_tokens: true };
    model.commit(vec![Hint::Empties { table }.on(PLANT), hide]).unwrap();
}

#[test]
fn an_emptied_table_keeps_its_terms_and_can_be_brought_back() {
    let (mut model, second) = (plant(), TableId(2));
    model.commit(ensure("plant", "t", &[("v", Float)])).unwrap();
    model.commit(vec![retain(Some(FIRST), DAY), create_rollup("ten", 600, &[FIRST], 0)]).unwrap();
    empty(&mut model, FIRST);
    empty(&mut model, second);
    let plant = model.catalog.database(PLANT).unwrap();
    assert_eq!((plant.retention_of(second), plant.rollups_of(second).count()), (DAY, 1));
    assert_eq!(model.columns("plant", "t").map(|it| it.len()), Some(0));
    model.commit(Change::Unhide { scope: Scope::Table(PLANT, FIRST), name: "t".into() }).unwrap();
    assert_eq!(model.columns("plant", "t").map(|it| it.len()), Some(1));
    assert_eq!(model.catalog.database(PLANT).unwrap().rollups_of(FIRST).count(), 1);
}

#[test]
fn an_emptied_table_without_terms_leaves_no_successor() {
    let mut model = plant();
    model.commit(ensure("plant", "t", &[("v", Float)])).unwrap();
    empty(&mut model, FIRST);
    assert_eq!(model.columns("plant", "t"), None);
}

#[test]
fn a_period_is_final_only_if_the_coordinator_finds_no_table() {
    for has_table in [false, true] {
        let mut model = plant();
        let before = model.catalog.sequence();
        model.commit(Vec::from_iter(has_table.then(|| ensure("plant", "t", &[])))).unwrap();
        model.commit(vec![Hint::Undoable { until: 9 }.on(PLANT), retain(None, DAY)]).unwrap();
        let plant = model.catalog.database(PLANT).unwrap();
        assert_eq!((plant.shown_retention(), plant.retention.is_none()), (DAY, has_table));
        assert_eq!(plant.got_period_while_empty_since(before), !has_table);
    }
}

#[test]
fn recording_the_default_takes_no_other_away() {
    let mut model = plant();
    for policy in ["year", "autogen"] {
        model.commit(vec![Hint::FirstDefault.on(PLANT), Change::set_default_policy(PLANT, policy)]).unwrap();
    }
    assert_eq!(model.catalog.default_policy("plant"), Some("year"));
}

#[test]
fn their_bytes_never_change() {
    let hints = [
        Hint::Empties { table: FIRST },
        Hint::Undoable { until: 9 },
        Hint::FirstDefault,
        Hint::ResolvedAt { sequence: Sequence(5) },
        Hint::OnlyTable { table: FIRST },
    ];
    assert_eq!(hints.map(|hint| hex::encode(hint.encode())), ["0101", "0212", "03", "0405", "0701"]);
}

#[test]
fn a_table_gives_way_only_while_it_has_no_column() {
    for written in [None, Some(Float), Some(Tag)] {
        let mut model = plant();
        model.commit(ensure("plant", "t", &[])).unwrap();
        let changes = model.part(Part::table(PLANT, FIRST)).into_table().unwrap().give_way("plant");
        model.commit(Vec::from_iter(written.map(|kind| ensure("plant", "t", &[("c", kind)])))).unwrap();
        assert_eq!(model.commit(changes.to_vec()).is_ok(), written.is_none());
        assert_eq!(model.columns("plant", "t").map(|it| it.len()), written.map(|_| 1));
    }
}

#[test]
fn a_field_that_was_renamed_since_the_lookup_is_left_alone() {
    let (database, table) = (PLANT, FIRST);
    let rename = |column, name: &str| Change::RenameField { database, table, column, name: name.into() };
    for column in [ColumnId(0), ColumnId(1)] {
        for change in [
            Change::DropField { database, table, column },
            Change::DropFields { database, table, columns: [column].into_iter().collect() },
            Change::Hide { scope: Scope::Column(database, table, column), until: 9, keep_tokens: true },
            rename(column, "other"),
        ] {
            let mut model = plant();
            model.commit(ensure("plant", "t", &[("a", Float), ("b", Float)])).unwrap();
            let hint = Hint::ResolvedAt { sequence: model.catalog.sequence() }.on(PLANT);
            model.commit(rename(ColumnId(0), "new")).unwrap();
            assert_eq!(model.commit(vec![hint, change]).is_ok(), column == ColumnId(1));
        }
    }
}

#[test]
fn no_policy_is_made_for_a_database_that_was_dropped_since_the_lookup() {
    let mut model = plant();
    let hint = Hint::ResolvedAt { sequence: model.catalog.sequence() }.on(PLANT);
    let create = |name: &str| vec![hint.clone(), Change::EnsureDatabase { name: name.into() }];
    model.commit(create("plant/week")).unwrap();
    model.commit(Change::Hide { scope: Scope::Database(PLANT), until: 9, keep_tokens: true }).unwrap();
    model.commit(create("plant/year")).unwrap_err();
}

#[test]
fn a_successor_shares_its_terms_with_the_last_table_that_was_emptied() {
    let mut model = plant();
    let sharers = |model: &Model, table| {
        Vec::from_iter(
            model.catalog.with_emptied(&model.part(Part::table(PLANT, table)).into_table().unwrap()),
        )
    };
    for (table, successor) in [(FIRST, TableId(2)), (TableId(2), TableId(3))] {
        model.commit(ensure("plant", "t", &[("v", Float)])).unwrap();
        model.commit(retain(Some(table), DAY)).unwrap();
        assert_eq!(sharers(&model, table), [table]);
        empty(&mut model, table);
        assert_eq!(sharers(&model, successor), [successor, table]);
    }
}

#[test]
fn a_successor_has_nothing_to_do_with_an_earlier_table_of_its_name() {
    let (mut model, emptied, successor) = (plant(), TableId(2), TableId(3));
    let unhide = |table, name: &str| Change::Unhide { scope: Scope::Table(PLANT, table), name: name.into() };
    model.commit(ensure("plant", "t", &[("v", Float)])).unwrap();
    model.commit(Change::Hide { scope: Scope::Table(PLANT, FIRST), until: 9, keep_tokens: true }).unwrap();
    model.commit(vec![ensure("plant", "t", &[("v", Float)]), retain(Some(emptied), DAY)]).unwrap();
    empty(&mut model, emptied);
    model.commit(unhide(emptied, "old")).unwrap();
    let schema = model.part(Part::table(PLANT, successor)).into_table().unwrap();
    assert_eq!((model.catalog.stood_in_for(&schema), model.catalog.forerunners(&schema)), (None, vec![]));
    model.commit(unhide(FIRST, "t")).unwrap_err();
}

#[test]
fn no_terms_are_given_to_a_table_that_was_emptied_since_the_lookup() {
    let description = Note::Description.set(Scope::Table(PLANT, FIRST), "x");
    for change in [retain(Some(FIRST), None), create_rollup("ten", 600, &[FIRST], 0), description] {
        let mut model = plant();
        model.commit(vec![ensure("plant", "t", &[("v", Float)]), retain(Some(FIRST), DAY)]).unwrap();
        let hint = Hint::ResolvedAt { sequence: model.catalog.sequence() }.on(PLANT);
        empty(&mut model, FIRST);
        model.commit(vec![hint, change.clone()]).unwrap_err();
        model
            .commit(vec![Hint::ResolvedAt { sequence: model.catalog.sequence() }.on(PLANT), change])
            .unwrap();
    }
}

#[test]
fn a_drop_is_refused_if_its_table_was_emptied_but_not_as_its_own_copy() {
    let hide = Change::Hide { scope: Scope::Table(PLANT, FIRST), until: 9, keep_tokens: true };
    for drop in [hide, Change::DropTable { database: PLANT, table: FIRST }] {
        for deed in [None, Some(Change::Record(Deed::default()))] {
            let start = || {
                let mut model = plant();
                model.commit(vec![ensure("plant", "t", &[("v", Float)]), retain(Some(FIRST), DAY)]).unwrap();
                model
            };
            let (mut repeated, mut overtaken) = (start(), start());
            let hint = Hint::ResolvedAt { sequence: repeated.catalog.sequence() }.on(PLANT);
            let changes = Vec::from_iter([hint, drop.clone()].into_iter().chain(deed.clone()));
            repeated.commit(changes.clone()).unwrap();
            repeated.commit(changes.clone()).unwrap();
            empty(&mut overtaken, FIRST);
            assert_eq!(overtaken.commit(changes).is_err(), deed.is_some());
        }
    }
}
