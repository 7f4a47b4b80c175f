//! Intents that arrive twice, or late.

use windlass_base::ColumnKind::Float;
use windlass_base::{ColumnId, DatabaseId, Sequence, TableId};
use windlass_catalog::checkpoint::Root;
use windlass_catalog::{Change, Deed, Draft, Fate, Intent, MAX_DEEDS, Receipt, SUPPORTED_LEVEL, Scope};

use crate::model::{Model, ensure};

const DB: DatabaseId = DatabaseId(1);
const T: TableId = TableId(1);

fn with_a_table() -> Model {
    let mut model = Model::new(SUPPORTED_LEVEL, &[("a", SUPPORTED_LEVEL)]);
    model.commit(ensure("db", "t", &[("f", Float)])).unwrap();
    model
}

fn signed(change: Change, nonce: u64) -> Intent {
    vec![change, Change::Record(Deed { nonce, ..Deed::default() })].into()
}

fn rename(name: &str) -> Change {
    Change::RenameField { database: DB, table: T, column: ColumnId(0), name: name.into() }
}

fn is_outdated(model: &Model, intent: &Intent, seen: Sequence) -> bool {
    Draft::new(&model.catalog, model.limits, &mut |part| Some(model.part(part))).is_outdated(intent, seen)
}

#[test]
fn a_copy_of_a_signed_intent_is_granted_and_undoes_nothing() {
    let mut model = with_a_table();
    for (name, nonce) in [("first", 1), ("second", 2), ("first", 1)] {
        model.commit(signed(rename(name), nonce)).unwrap();
    }
    assert_eq!(model.columns("db", "t").unwrap(), ["second"]);
}

#[test]
fn no_copy_is_judged_once_its_deed_is_forgotten() {
    let (mut model, first) = (with_a_table(), signed(rename("first"), 0));
    let (receipt, sent_at) = (Receipt::of(&first, &model.catalog).unwrap(), model.catalog.sequence());
    let lost = Receipt::of(&signed(Change::Hold, u64::MAX), &model.catalog).unwrap();
    assert_eq!(receipt.fate(&model.catalog), Fate::Open);
    model.commit(first.clone()).unwrap();
    for nonce in 1..=MAX_DEEDS as u64 {
        assert_eq!(receipt.fate(&model.catalog), Fate::Granted);
        assert!(nonce > 700 || lost.fate(&model.catalog) == Fate::Open);
        model.commit(signed(Change::Hold, nonce)).unwrap();
    }
    assert_eq!(receipt.fate(&model.catalog), Fate::Unknown);
    assert!(is_outdated(&model, &first, sent_at));
}

#[test]
fn a_creation_goes_back_if_what_it_names_was_dropped_since() {
    let hide = |scope| Change::Hide { scope, until: 1, keep_tokens: false };
    let columns = [ColumnId(0)].into_iter().collect();
    let drops = [
        Change::DropDatabase { database: DB },
        Change::DropTable { database: DB, table: T },
        Change::DropField { database: DB, table: T, column: ColumnId(0) },
        Change::DropFields { database: DB, table: T, columns },
        hide(Scope::Database(DB)),
        hide(Scope::Table(DB, T)),
        hide(Scope::Column(DB, T, ColumnId(0))),
        rename("g"),
    ];
    for drop in drops {
        let mut model = with_a_table();
        let (late, seen) = (ensure("db", "t", &[("f", Float)]).into(), model.catalog.sequence());
        model.commit(drop.clone()).unwrap();
        assert!(is_outdated(&model, &late, seen), "{drop:?}");
        assert!(!is_outdated(&model, &late, model.catalog.sequence()), "{drop:?}");
        assert!(!is_outdated(&model, &ensure("other", "t", &[]).into(), seen), "{drop:?}");

        let root = Root::decode(&crate::pinned::checkpoint(&model).0, SUPPORTED_LEVEL).unwrap();
        model.whole.catalog = (*root.catalog).clone();
        assert!(is_outdated(&model, &late, seen), "after a checkpoint: {drop:?}");
    }
}
