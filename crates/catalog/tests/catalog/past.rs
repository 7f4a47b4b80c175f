//! The bytes of the past's settings.

use windlass_base::{DatabaseId, Sequence, TableId};
use windlass_catalog::wire::Wire;
use windlass_catalog::{Borrower, Change, Cut, Final, Graft, GraftKind, PastChange, RowDelete, RowFilter};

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
