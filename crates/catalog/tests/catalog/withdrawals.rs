//! A site that lacks the last entries follows what those have taken away for good, and nothing else.

use std::time::Duration;

use windlass_base::{ColumnId, ColumnKind, DatabaseId, Env, Sequence, TableId};
use windlass_catalog::wire::Wire;
use windlass_catalog::{
    Author, Catalog, Change, Database, Expired, Grant, Hint, PastChange, Promotion, Reach, RowFilter,
    SUPPORTED_LEVEL, Scope, SinceCut, SiteId, Terms, Token, Withdrawal, Withdrawals, Withdrawn,
};

use crate::model::{Model, create_rollup, ensure};

/// The earliest time from which queries show a table's rows with this stamp, as far as periods go.
pub fn shown_from(of: &Database, table: TableId, stamp: Sequence, now: i64) -> i64 {
    of.expiries(table).filter(|it| stamp < it.0).map(|it| it.1).fold(of.shown_from(table, now), Ord::max)
}

/// Most are refused, or find nothing to do. A final deletion has the time `step`, and any other that less a thousand.
fn random_intent(catalog: &Catalog, dice: &Env, step: i64) -> Vec<Change> {
    let pick = |count: u32| (dice.random() % u64::from(count)) as u32;
    let (database, table, column) = (DatabaseId(1 + pick(3)), TableId(1 + pick(6)), ColumnId(pick(3)));
    let delete = |at| Change::DeleteRows {
        database,
        table,
        rows: RowFilter { first: at, last: at, tags: vec![] },
        nonce: 1,
    };
    let drop = match pick(7) {
        0 => Change::DropDatabase { database },
        1 | 2 => Change::DropTable { database, table },
        _ => Change::DropField { database, table, column },
    };
    let hash = [pick(4) as u8; 32];
    let grants = vec![Grant { database: None, read: true, write: false }];
    match pick(14) {
        0..4 => {
            let field = (["a", "b", "c"][pick(3) as usize], ColumnKind::Float);
            vec![ensure(&format!("d{}", pick(2)), &format!("t{}", pick(3)), &[field])]
        }
        4 => vec![drop],
        5 => catalog.undoable(&drop, 9).unwrap_or_default(),
        6 => catalog.overdue(9).take(1).collect(),
        7 | 8 => vec![delete(step), Hint::Final.on(database)],
        9 => vec![delete(step - 1000)],
        10 | 11 => vec![
            Token { name: format!("k{}", hash[0]), hash, grants, created_at: 0, terms: Terms::default() }
                .creation(),
        ],
        12 => vec![Change::RevokeToken { hash }],
        _ => {
            let retention = Some(Duration::from_secs(1000 - step as u64));
            vec![Change::SetRetention { database, table: Some(table), retention, now: 0 }]
        }
    }
}

#[test]
fn a_veil_and_a_promotion_take_just_what_the_primary_has_taken_for_good() {
    let mut kinds = std::collections::BTreeSet::new();
    for seed in 0..300 {
        let (dice, mut primary) = (Env::seeded(seed), Model::new(SUPPORTED_LEVEL, &[("a", SUPPORTED_LEVEL)]));
        primary.commit(PastChange::Cut { time: 5, after: Sequence(0) }).unwrap();
        let mut standby = primary.clone();
        for step in 0..80 {
            let intent = random_intent(&primary.catalog, &dice, step);
            // A revoked token's secret is never given out again.
            if step < 40 || !matches!(intent[..], [Change::CreateToken(_)]) {
                _ = primary.commit(intent);
            }
            if step == 39 {
                standby = primary.clone();
            }
        }
        let (cut, mut found) = (standby.clone(), Withdrawals::default());
        primary.entries[cut.entries.len()..].iter().for_each(|it| found.take(it).unwrap());
        kinds.extend(found.of_older_things().iter().map(|it| it.what.encode()[0]));

        let ends = cut
            .catalog
            .streams()
            .map(|it| windlass_base::StreamPosition { stream: it.id, slot: 0 })
            .collect();
        let after = cut.catalog.sequence();
        let promotion =
            Promotion { term: 1, site: SiteId(1), from: None, after, ends, as_of: 6, urls: vec![] };
        let (mut loaded, reach) = (|part| Some(cut.part(part)), Reach::default());
        let since_cut = SinceCut { withdrawn: &found.all, ..SinceCut::default() };
        let entry =
            cut.catalog.promoted((&promotion, &reach), (since_cut, None), &mut loaded, Author::default());
        standby.apply(entry.unwrap()).unwrap();

        let (was, is) = (&cut.catalog, &primary.catalog);
        // All that could be read at the cut is still stored, and is hidden if the primary has destroyed it.
        for schema in
            cut.parts.iter().filter(|it| it.0.table.is_some()).filter_map(|it| it.1.clone().into_table())
        {
            let (database, table) =
                (Scope::Database(schema.database), Scope::Table(schema.database, schema.id));
            let fields =
                (0..schema.next_column().0).map(|id| Scope::Column(schema.database, schema.id, ColumnId(id)));
            for scope in fields.chain([table, database]) {
                let within = || {
                    [database, table, scope]
                        .into_iter()
                        .filter(move |&it| it == database || scope != database)
                };
                let is_gone = |catalog: &Catalog| {
                    within().any(|it| catalog.is_destroyed(it) || catalog.hidden(it).is_some())
                };
                if !is_gone(was) {
                    assert!(!within().any(|it| standby.catalog.is_destroyed(it)), "seed {seed}: {scope}");
                    assert_eq!(
                        is_gone(&standby.catalog),
                        within().any(|it| is.is_destroyed(it)),
                        "seed {seed}: {scope}"
                    );
                }
            }
        }
        standby.join("b", SUPPORTED_LEVEL).unwrap();
        for it in was.as_taken(&found.of_older_things()) {
            for end in it.ends_of_reprieve(&standby.catalog, 0) {
                // It may lie within what an earlier one has destroyed.
                _ = standby.commit(end);
            }
        }
        for follower in [&was.without(&found.all), &was.without(&found.of_older_things()), &standby.catalog] {
            assert!(follower.tokens().eq(is.tokens()), "seed {seed}");
            for schema in
                cut.parts.iter().filter(|it| it.0.table.is_some()).filter_map(|it| it.1.clone().into_table())
            {
                let (database, table) = (schema.database, schema.id);
                let state = |catalog: &Catalog| {
                    let of =
                        catalog.database(database).filter(|_| !catalog.is_table_dropped(database, table))?;
                    let fields =
                        (0..schema.next_column().0).map(|id| Scope::Column(database, table, ColumnId(id)));
                    let finals = of.rules(table).deletes.iter().map(|it| it.rows.first).filter(|&it| it >= 0);
                    let gone = fields.filter(|&it| catalog.is_destroyed(it));
                    Some((
                        Vec::from_iter(gone),
                        Vec::from_iter(finals),
                        shown_from(of, table, Sequence(0), 0),
                    ))
                };
                assert_eq!(state(follower), state(is), "seed {seed}");
            }
            let deletes =
                follower.databases().flat_map(|it| it.tables_with_rules()).flat_map(|it| &it.1.deletes);
            assert!(deletes.filter(|it| it.sequence > after).all(|it| it.rows.first >= 0), "seed {seed}");
        }
    }
    assert_eq!(Vec::from_iter(kinds), [1, 2, 3, 4, 6, 8]);
}

#[test]
fn its_bytes_are_pinned_and_no_damage_makes_it_panic() {
    let mut model = Model::new(SUPPORTED_LEVEL, &[("a", SUPPORTED_LEVEL)]);
    model.commit(ensure("d", "t", &[("a", ColumnKind::Float)])).unwrap();
    let kinds = [
        Withdrawn::Fields([ColumnId(0)].into_iter().collect()),
        Withdrawn::Rows(RowFilter { first: 1, last: 2, tags: vec![] }),
        Withdrawn::Rollup(windlass_base::RollupId(3)),
        Withdrawn::Period { retention: None, now: 4 },
        Withdrawn::All,
    ];
    let expired = Withdrawn::Expired(Expired { before: 1, exempt: vec![TableId(2)], newer: TableId(3) });
    let newer = [expired, Withdrawn::AllButGrants, Withdrawn::OnlyMoved(vec![TableId(4)])];
    assert_eq!(newer.to_vec().encode(), [3, 7, 2, 1, 2, 3, 8, 9, 1, 4]);
    assert_eq!(kinds.to_vec().encode(), [5, 3, 1, 0, 0, 4, 2, 4, 0, 5, 3, 6, 0, 8, 2]);
    assert_eq!(Withdrawn::Token([7; 32]).encode(), [&[1][..], &[7; 32]].concat());
    let scope = Scope::Table(DatabaseId(1), TableId(1));
    let all = kinds.into_iter().chain(newer);
    let all = Vec::from_iter(all.map(|what| Withdrawal {
        sequence: Sequence(9),
        scope,
        what,
        may_have_moved: true,
    }));
    assert_eq!(all[4].encode(), [&[9][..], &scope.encode(), &[2, 1]].concat());
    let bytes = all.encode();
    for (at, byte) in (0..bytes.len()).flat_map(|at| (0..=u8::MAX).map(move |byte| (at, byte))) {
        if let Ok(damaged) = Vec::<Withdrawal>::decode(&[&bytes[..at], &[byte], &bytes[at + 1..]].concat()) {
            model.catalog.without(&damaged);
            damaged.iter().for_each(|it| _ = it.changes(&model.catalog, |_| true, 1));
        }
    }
}

#[test]
fn an_older_release_carries_out_no_period_of_a_database_once_one_has_followed_a_new_rollup() {
    let mut model = Model::new(SUPPORTED_LEVEL, &[("a", SUPPORTED_LEVEL)]);
    for database in ["d", "e"] {
        model.commit(ensure(database, "t", &[("a", ColumnKind::Float)])).unwrap();
    }
    let (cut, mut found) = (model.entries.len(), Withdrawals::after(&model.catalog));
    let keep = |id, days: u64| Change::SetRetention {
        database: DatabaseId(id),
        table: None,
        retention: Some(Duration::from_secs(days * 86_400)),
        now: 0,
    };
    for change in [keep(1, 1), keep(2, 1), create_rollup("ten", 600, &[], 0), keep(1, 365), keep(2, 365)] {
        model.commit(change).unwrap();
    }
    model.entries[cut..].iter().for_each(|it| found.take(it).unwrap());
    let older = Withdrawal::in_older_form(&found.all);
    let of = |id| older.iter().filter(move |it| it.scope == Scope::Database(DatabaseId(id)));
    assert_eq!([1, 2].map(|id| Vec::from_iter(of(id).map(|it| it.may_have_moved))), [[true; 2], [false; 2]]);
}
