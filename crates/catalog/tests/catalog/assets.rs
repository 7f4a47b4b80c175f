//! Views and tables without time.

use std::time::Duration;

use windlass_base::{ColumnKind, DatabaseId, Sequence, TableId};
use windlass_catalog::records::{DESCENT, VIEW};
use windlass_catalog::wire::Wire;
use windlass_catalog::{
    AssetChange, AssetColumn, AssetFile, AssetSchema, AssetTable, AssetType, Change, DescentStep,
    LOWEST_LEVEL, Refusal, Scope, StoredView, Turn,
};

use crate::model::{Model, ensure};

const FARM: DatabaseId = DatabaseId(1);

fn farm() -> Model {
    let mut model = Model::new(DESCENT.level(), &[("a", DESCENT.level())]);
    model.commit(line("kw")).unwrap();
    model
}

fn line(table: &str) -> Change {
    ensure("farm", table, &[("value", ColumnKind::Float)])
}

fn view(name: &str) -> Change {
    let view = StoredView { columns: vec!["a".into()], query: "SELECT 1".into() };
    AssetChange::PutView { replaces: None, view }.of(FARM, name)
}

fn table(name: &str) -> Change {
    let id = AssetColumn { name: "id".into(), kind: AssetType::Text { max_chars: None }, is_required: true };
    AssetChange::CreateTable { schema: AssetSchema { id: 9, columns: vec![id], key: vec![0] } }.of(FARM, name)
}

fn found(model: &Model) -> Option<AssetTable> {
    model.catalog.database_named("farm")?.asset_table("t")
}

#[test]
fn a_name_has_one_meaning_whichever_comes_first_also_within_an_entry() {
    let makers = [line, view, table];
    for (first, second) in (0..3).flat_map(|first| [(first, (first + 1) % 3), (first, (first + 2) % 3)]) {
        let mut model = farm();
        let intents = vec![makers[first]("x").into(), makers[second]("x").into()];
        let verdicts = model.commit_as(model.catalog.coordinator(), intents);
        assert!(verdicts[0].is_ok() && verdicts[1].is_err(), "{verdicts:?}");
        assert!(model.commit(makers[second]("x")).is_err());
    }
}

#[test]
fn a_dropped_measurement_does_not_return_under_the_name_of_a_view() {
    let (mut model, scope) = (farm(), Scope::Table(FARM, TableId(1)));
    model.commit(vec![Change::Hide { scope, until: 1, keep_tokens: true }, view("kw")]).unwrap();
    assert!(model.commit(Change::Unhide { scope, name: "kw".into() }).is_err());
    model.commit(Change::Unhide { scope, name: "other".into() }).unwrap();
}

#[test]
fn a_late_change_reaches_neither_newer_rows_nor_the_next_table_of_its_name() {
    let mut model = farm();
    model.commit(table("t")).unwrap();
    let expected = found(&model).unwrap().rows.version;
    let set = AssetChange::SetRows { expected, index: Some(AssetFile { base: expected, nonce: 1 }) };
    let late = [set, AssetChange::DropTable { expected }].map(|it| it.of(FARM, "t"));
    let is_late = |model: &mut Model| {
        late.iter().all(|change| model.commit(change.clone()) == Err(Refusal::changed_meanwhile()))
    };
    model.commit(late[0].clone()).unwrap();
    assert!(is_late(&mut model));
    let drop = AssetChange::DropTable { expected: model.catalog.sequence() }.of(FARM, "t");
    model.commit(vec![drop, table("t")]).unwrap();
    assert!(is_late(&mut model) && found(&model).unwrap().rows.index.is_none());
}

#[test]
fn they_go_and_come_back_with_their_database() {
    let (mut model, scope) = (Model::new(VIEW.level(), &[("a", VIEW.level())]), Scope::Database(FARM));
    model.commit(vec![Change::EnsureDatabase { name: "farm".into() }, table("t")]).unwrap();
    let before = found(&model);
    assert!(model.catalog.database(FARM).unwrap().has_tables(), "or its drop would be final");
    model.commit(vec![Change::Hide { scope, until: 1, keep_tokens: false }, line("t")]).unwrap();
    assert!(found(&model).is_none() && model.commit(view("v")).is_err());
    model.commit(Change::DropDatabase { database: DatabaseId(2) }).unwrap();
    model.commit(Change::Unhide { scope, name: "farm".into() }).unwrap();
    assert_eq!(found(&model), before);
}

#[test]
fn the_level_falls_only_once_they_are_dropped() {
    let mut model = farm();
    model.commit(vec![table("t"), view("v")]).unwrap();
    let (expected, lower) =
        (model.catalog.sequence(), Change::Descend(DescentStep::Begin { to: LOWEST_LEVEL }));
    let named = ["a table without time 't', which DROP TABLE", "a view 'v', which DROP VIEW"];
    let names = |model: &mut Model| {
        let why = model.commit(lower.clone()).err().map(|it| it.to_string()).unwrap_or_default();
        named.map(|it| why.contains(it))
    };
    assert_eq!(names(&mut model), [true; 2]);
    model.commit(AssetChange::DropView { expected }.of(FARM, "v")).unwrap();
    model.commit(AssetChange::DropTable { expected }.of(FARM, "t")).unwrap();
    assert_eq!(names(&mut model), [false; 2]);
}

#[test]
fn the_changes_and_the_settings_keep_their_bytes() {
    let (mut model, expected) = (farm(), Sequence(4));
    let turn = Some(Turn { nonce: 6, lasts: Duration::from_secs(2) });
    let changes = [
        table("t"),
        view("v"),
        AssetChange::SetRows { expected, index: Some(AssetFile { base: expected, nonce: 7 }) }.of(FARM, "t"),
        AssetChange::SetTurn { expected: None, turn }.of(FARM, "t"),
    ];
    let sent: [&[u8]; 4] = [
        b"J\x01\x01t\x03\x09\x01\x02id\x01\0\x01\x01\0",
        b"J\x01\x01v\x01\0\x01\x01a\x08SELECT 1",
        b"J\x01\x01t\x05\x04\x01\x04\x07",
        b"J\x01\x01t\x06\0\x01\x06\x02\0",
    ];
    for (change, bytes) in changes.into_iter().zip(sent) {
        assert_eq!((&change.encode()[..], Change::decode(bytes).as_ref()), (bytes, Ok(&change)));
        model.commit(change).unwrap();
    }
    let settings = model.catalog.database(FARM).unwrap().attachments.iter();
    let stored: [&[u8]; 3] = [
        b"dt\x09\x01\x02id\x01\0\x01\x01\0",
        b"rt\x07\x01\x04\x07\x01\x06\x02\0",
        b"dv\x05\x01\x01a\x08SELECT 1",
    ];
    assert_eq!(Vec::from_iter(settings.map(|it| [&it.key[..], &it.body].concat())), stored);
}
