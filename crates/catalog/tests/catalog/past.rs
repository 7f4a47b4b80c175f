//! The bytes of the past's settings.

use std::time::Duration;

use windlass_base::{ColumnKind, DatabaseId, Level, Sequence, TableId};
use windlass_catalog::wire::Wire;
use windlass_catalog::{
    Borrower, CURSOR_ENTRIES, Change, Cut, Final, Graft, GraftKind, PastChange, RowDelete, RowFilter,
    SUPPORTED_LEVEL,
};

use crate::model::{Model, ensure};

#[test]
fn the_settings_and_changes_of_the_past_are_pinned() {
    let (cut, table, database) = (Cut { sequence: Sequence(9), time: 5 }, TableId(3), DatabaseId(2));
    let delete = RowDelete {
        sequence: Sequence(8),
        rows: RowFilter { first: 1, last: 2, tags: Vec::new() },
        nonce: 7,
    };
    let kind = GraftKind::Undelete { table, deletes: vec![delete.clone()] };
    let graft = Graft { id: 6, source: database, below: Sequence(8), since: Sequence(10), until: 1, kind };
    let borrower =
        Borrower { nonce: 6, first_table: table, lenders: vec![database], whole_since: Some(Sequence(11)) };
    assert_eq!(cut.encode(), [9, 10]);
    assert_eq!(Final { table, delete }.encode(), [3, 8, 2, 4, 0, 7]);
    assert_eq!(graft.encode(), [6, 2, 8, 10, 2, 1, 3, 1, 8, 2, 4, 0, 7]);
    assert_eq!(borrower.encode(), [6, 3, 1, 2, 1, 11]);
    assert_eq!(Change::from(PastChange::Horizon { cut, now: None }).encode(), [90, 2, 9, 10, 0]);
}

/// InfluxQL's `DELETE` searches for series between two catalogs, and must not miss those that came back meanwhile.
#[test]
fn an_undelete_that_has_ended_still_shows_to_a_search_that_began_before_it() {
    let (level, database, table) = (Level(94), DatabaseId(1), TableId(1));
    let (mut model, rows) =
        (Model::new(level, &[("a", level)]), RowFilter { first: 1, last: 2, tags: Vec::new() });
    model.commit(ensure("wind", "turbine", &[("kw", ColumnKind::Float)])).unwrap();
    model.commit(PastChange::Cut { time: 5, after: Sequence(0) }).unwrap();
    model.commit(Change::DeleteRows { database, table, rows: rows.clone(), nonce: 3 }).unwrap();
    let sequence = model.catalog.sequence();
    let is_noticed = |model: &Model, table| {
        model.catalog.database(database).unwrap().may_have_hidden_rows(table, sequence)
    };
    assert!(!is_noticed(&model, table));

    let kind = GraftKind::Undelete { table, deletes: vec![RowDelete { sequence, rows, nonce: 3 }] };
    let graft = Graft { id: 8, source: database, below: sequence, since: sequence, until: 9, kind };
    model.commit(PastChange::Graft { database, graft }).unwrap();
    model.commit(PastChange::EndGrafts { database, through: model.catalog.sequence() }).unwrap();
    assert!(is_noticed(&model, table) && !is_noticed(&model, TableId(2)));
}

#[test]
fn rows_are_forgone_only_while_no_cursor_and_no_undo_can_need_them() {
    let mut model = Model::new(SUPPORTED_LEVEL, &[("a", SUPPORTED_LEVEL)]);
    model.commit(PastChange::Cut { time: 5, after: Sequence(0) }).unwrap();
    assert!(model.commit(PastChange::ForgoRows).is_err());
    model.commit(model.catalog.note_undo_window(true).unwrap()).unwrap();
    model.commit(PastChange::ForgoRows).unwrap();
    assert_eq!(model.catalog.horizon(), Some(Cut { sequence: model.catalog.sequence(), time: 6 }));

    // The coordinator's word is void if an offer has come since it looked.
    let stale = Model::new(SUPPORTED_LEVEL, &[]).catalog.note_undo_window(true).unwrap();
    model.commit(Change::offer_undo(Duration::from_secs(9), 9)).unwrap();
    assert!(model.commit(PastChange::ForgoRows).is_err());
    model.commit(stale).unwrap();
    assert!(model.commit(PastChange::ForgoRows).is_err());
    model.commit(model.catalog.note_undo_window(true).unwrap()).unwrap();
    model.commit(PastChange::ForgoRows).unwrap();

    // The last cursor that is given out without a new note lasts for all its entries.
    model.commit(model.catalog.note_feed().unwrap()).unwrap();
    let mut last_cursor = model.catalog.sequence();
    while model.commit(PastChange::ForgoRows).is_err() {
        let after = model.catalog.sequence();
        last_cursor = if model.catalog.note_feed().is_none() { after } else { last_cursor };
        model.commit(PastChange::Cut { time: 5, after }).unwrap();
    }
    assert!((CURSOR_ENTRIES..2 * CURSOR_ENTRIES).contains(&(model.catalog.sequence().0 - last_cursor.0)));
}
