//! The list of what a site has withdrawn, as a standby's head and `rejoin` carry it. The first byte picks a catalog to hide it in.
#![no_main]

use windlass_base::{ColumnId, DatabaseId, RollupId, Sequence, TableId};
use windlass_catalog::wire::Wire;
use windlass_catalog::{RowFilter, Scope, Withdrawal, Withdrawn};
use windlass_fuzz::{STEPS, round_trip};

fn seeds() -> Vec<Vec<u8>> {
    let (database, table) = (Scope::Database(DatabaseId(1)), Scope::Table(DatabaseId(1), TableId(1)));
    let kinds = [
        (Scope::Cluster, Withdrawn::Token([7; 32])),
        (table, Withdrawn::Rows(RowFilter { first: 1, last: 2, tags: vec![(ColumnId(0), "a".into())] })),
        (table, Withdrawn::Fields([ColumnId(1)].into_iter().collect())),
        (table, Withdrawn::Period { retention: Some(std::time::Duration::from_secs(3600)), now: 4 }),
        (database, Withdrawn::Rollup(RollupId(1))),
        (table, Withdrawn::All),
        (database, Withdrawn::All),
    ];
    let all = kinds.map(|(scope, what)| Withdrawal {
        sequence: Sequence(9999),
        scope,
        what,
        may_have_moved: false,
    });
    (0..=u8::MAX).step_by(8).map(|pick| [vec![pick], all.to_vec().encode()].concat()).collect()
}

libfuzzer_sys::fuzz_target!(init: windlass_fuzz::seed(seeds()), |input: &[u8]| {
    let Some((&pick, bytes)) = input.split_first() else { return };
    let Some(all) = round_trip(bytes, |it| Vec::<Withdrawal>::decode(it), |it| it.encode()) else { return };
    let catalog = &STEPS[usize::from(pick) * STEPS.len() / 256].0.catalog;
    assert_eq!(catalog.without(&all).sequence(), catalog.sequence());
    catalog.outstanding(all.iter()).iter().for_each(|it| _ = it.changes(catalog, |_| true, 1));
});
