//! Random periods, deletions and rollups at two sites, through a promotion and a rejoin. The rows are those that both sites have.

use std::collections::BTreeSet;
use std::time::Duration;

use windlass_base::{ColumnKind, DatabaseId, Env, Sequence, StreamPosition, TableId};
use windlass_catalog::{
    Author, Catalog, Change, Hint, PastChange, Promotion, Reach, RowFilter, SUPPORTED_LEVEL, Scope, SinceCut,
    SiteId, Withdrawal, Withdrawals, Withdrawn,
};

use crate::model::{Model, create_rollup, ensure};
use crate::withdrawals::shown_from;

const DAY: i64 = 86_400_000_000_000;
const NOW: i64 = 1000 * DAY;
const DATABASE: DatabaseId = DatabaseId(1);
const TABLES: [TableId; 3] = [TableId(1), TableId(2), TableId(3)];
/// In days. Each table has a row that is half a day younger than each.
const AGES: [i64; 5] = [10, 20, 30, 40, 50];

type Rows = BTreeSet<(TableId, i64)>;

fn rows(is_among: impl Fn(TableId, i64) -> bool) -> Rows {
    let all = TABLES.into_iter().flat_map(|table| AGES.map(|age| (table, NOW - age * DAY + DAY / 2)));
    all.filter(|it| is_among(it.0, it.1)).collect()
}

fn shown(catalog: &Catalog) -> Rows {
    let of = catalog.database(DATABASE).unwrap();
    rows(|table, time| {
        time >= shown_from(of, table, Sequence(0), NOW)
            && !of.rules(table).deletes.iter().any(|it| it.rows.matches(time, |_| None))
    })
}

/// Those that no shard may ever destroy, or whose past is kept, whatever time passes without an order.
fn safe(catalog: &Catalog) -> Rows {
    let of = catalog.database(DATABASE).unwrap();
    let reprieves = |table| of.reprieves().filter(move |it| it.table == table);
    rows(|table, time| {
        let closed = reprieves(table).find_map(|it| it.was_open_from).unwrap_or(of.open_from(Some(table)));
        let kept = of.expiries(table).map(|it| it.1).fold(of.kept_from(table, NOW).max(closed), Ord::max);
        let mut deletes = of.rules(table).deletes.iter().filter(|it| it.rows.matches(time, |_| None));
        time >= kept && deletes.all(|delete| reprieves(table).any(|it| it.delete == *delete))
    })
}

/// With `may_wait`, some shorter periods can still be taken back.
fn give_orders(model: &mut Model, dice: &Env, count: u64, may_wait: bool) {
    let pick = |count: usize| dice.random() as usize % count;
    for _ in 0..count {
        let table = TABLES.get(pick(5)).copied();
        let periods = AGES.map(|age| Some(Duration::from_nanos((age * DAY) as u64)));
        let retention = [&periods[..], &[None, Some(Duration::MAX)]].concat()[pick(7)];
        let period = Change::SetRetention { database: DATABASE, table, retention, now: NOW };
        let first = NOW - AGES[pick(5)] * DAY;
        let rows = RowFilter { first, last: first + DAY - 1, tags: Vec::new() };
        _ = model.commit(match (pick(6), table) {
            (0, Some(table)) => {
                vec![
                    Change::DeleteRows { database: DATABASE, table, rows, nonce: dice.random() },
                    Hint::Final.on(DATABASE),
                ]
            }
            (1 | 2, _) if may_wait => model.catalog.undoable(&period, NOW + DAY).unwrap_or(vec![period]),
            _ => vec![period],
        });
    }
}

fn promote(site: &mut Model, withdrawals: &Withdrawals) {
    let cut = site.clone();
    let ends = cut.catalog.streams().map(|it| StreamPosition { stream: it.id, slot: 0 }).collect();
    let promotion = Promotion {
        term: 1,
        site: SiteId(1),
        from: None,
        after: cut.catalog.sequence(),
        ends,
        as_of: NOW,
        urls: vec![],
    };
    let since_cut = SinceCut { withdrawn: &withdrawals.all, ..SinceCut::default() };
    let (mut loaded, author) = (|part| Some(cut.part(part)), Author { wall_time: NOW, ..Author::default() });
    site.apply(
        cut.catalog
            .promoted((&promotion, &Reach::default()), (since_cut, None), &mut loaded, author)
            .unwrap(),
    )
    .unwrap();
    site.join("b", SUPPORTED_LEVEL).unwrap();
}

/// As `rejoin --erasures repeat` does, which judges all of them by one catalog.
fn repeat<'a>(site: &mut Model, taken: impl Iterator<Item = &'a Withdrawal>) {
    let before = site.catalog.clone();
    let of = before.database(DATABASE).unwrap();
    for it in taken {
        let changes = match &it.what {
            Withdrawn::Expired(rows) => {
                let is_left =
                    |&table: &TableId| rows.covers(it.scope, table) && !of.hides_for_good(table, rows, NOW);
                TABLES.into_iter().filter(is_left).flat_map(|table| rows.changes(of, table, NOW)).collect()
            }
            _ => it.changes(&before, |_| true, 1),
        };
        site.commit([changes, vec![Hint::Final.on(DATABASE)]].concat()).unwrap();
    }
}

#[test]
fn no_erased_row_shows_and_no_other_is_lost() {
    let mut forms = BTreeSet::new();
    for seed in 0..2000 {
        let (dice, mut old) = (Env::seeded(seed), Model::new(SUPPORTED_LEVEL, &[("a", SUPPORTED_LEVEL)]));
        old.commit(PastChange::Cut { time: NOW, after: Sequence(0) }).unwrap();
        for table in ["a", "b", "c"] {
            old.commit(ensure("d", table, &[("v", ColumnKind::Float)])).unwrap();
        }
        give_orders(&mut old, &dice, seed % 3, true);
        if seed % 2 == 0 {
            old.commit(create_rollup("ten", 600, &TABLES[..seed as usize % 3], NOW)).unwrap();
        }
        give_orders(&mut old, &dice, seed % 4, true);
        let (cut, mut new) = (old.catalog.clone(), old.clone());
        give_orders(&mut old, &dice, 1 + seed % 5, false);
        let mut found = Withdrawals::after(&cut);
        for entry in &old.entries[new.entries.len()..] {
            found.take_records(entry.sequence, NOW, &Withdrawals::telling_records(entry)).unwrap();
        }
        let of = cut.database(DATABASE).unwrap();
        let periods =
            (of.retention, TABLES.map(|it| of.rules(it).retention), Vec::from_iter(of.shortenings()));
        let (count, seed) = (seed % 3, format!("{seed}, with {periods:?} and then {:?}", found.all));
        // What can be taken back, and the taking back, are lost with the lag.
        let erased = &safe(&cut) - &safe(&old.catalog);
        let wanted = &shown(&cut) - &erased;
        assert_eq!(shown(&cut.without(&found.all)), wanted, "seed {seed}: the veil");

        let mut unaware = new.clone();
        promote(&mut new, &found);
        assert_eq!(shown(&new.catalog), wanted, "seed {seed}: the promotion");
        // A deletion takes the place of those that it covers, and an undelete leaves their rows out all the same.
        assert_eq!(&safe(&new.catalog) & &safe(&cut), safe(&cut), "seed {seed}: it destroys nothing");
        forms.extend(
            new.catalog
                .reprieved()
                .iter()
                .map(|it| (it.0.table().is_some(), windlass_catalog::wire::Wire::encode(&it.1)[0])),
        );
        if let Some(held) = new.catalog.reprieved_since() {
            new.commit(PastChange::Cut { time: NOW + 1, after: new.catalog.sequence() }).unwrap();
            new.commit(PastChange::Horizon { cut: new.catalog.last_cut().unwrap(), now: Some(i64::MAX) })
                .unwrap();
            assert!(
                new.catalog.keeps(held) && !new.catalog.obstacles(windlass_base::Level(109)).is_empty(),
                "seed {seed}"
            );
        }

        let taken = cut.as_taken(&found.of_older_things());
        repeat(&mut new, taken.iter().filter(|it| matches!(it.what, Withdrawn::Expired(_))));
        for it in &taken {
            it.ends_of_reprieve(&new.catalog, NOW).into_iter().for_each(|end| new.commit(end).unwrap());
        }
        assert_eq!(
            (shown(&new.catalog), new.catalog.reprieved()),
            (wanted.clone(), vec![]),
            "seed {seed}: the end"
        );
        assert_eq!(&safe(&cut) - &safe(&new.catalog), erased, "seed {seed}: what the end destroys");

        // A site that had heard of nothing has orders of its own before it repeats the erasures.
        promote(&mut unaware, &Withdrawals::default());
        give_orders(&mut unaware, &dice, count, true);
        let before = unaware.catalog.clone();
        repeat(&mut unaware, taken.iter());
        assert_eq!(shown(&unaware.catalog), &shown(&before) - &erased, "seed {seed}: the repetition");
        let periods =
            |it: &Catalog| TABLES.map(|table| it.database(DATABASE).unwrap().shown_retention_of(table));
        assert_eq!(periods(&unaware.catalog), periods(&before), "seed {seed}");
    }
    assert_eq!(Vec::from_iter(forms), [(false, 6), (true, 4), (true, 6), (true, 7)]);
}

#[test]
fn only_a_table_that_a_copy_has_read_stays_in_sight() {
    let mut old = Model::new(SUPPORTED_LEVEL, &[("a", SUPPORTED_LEVEL)]);
    old.commit(PastChange::Cut { time: NOW, after: Sequence(0) }).unwrap();
    for table in ["a", "b", "c"] {
        old.commit(ensure("d", table, &[("v", ColumnKind::Float)])).unwrap();
    }
    let standby = windlass_catalog::Standby { site: SiteId(1), nodes: Vec::new() };
    old.commit(Change::Site(windlass_catalog::SiteChange::Enrol(standby))).unwrap();
    let period = Change::SetRetention {
        database: DATABASE,
        table: None,
        retention: Some(Duration::from_secs(1)),
        now: NOW,
    };
    for erasure in [period, Change::DropDatabase { database: DATABASE }] {
        let (mut old, mut new, mut found) = (old.clone(), old.clone(), Withdrawals::after(&old.catalog));
        old.commit(old.catalog.notes_of_copy(&[Scope::Table(DATABASE, TABLES[1])].into())).unwrap();
        old.commit(erasure).unwrap();
        old.entries[new.entries.len()..].iter().for_each(|it| found.take(it).unwrap());
        promote(&mut new, &found);
        let hidden = Vec::from_iter(new.catalog.reprieved().into_iter().map(|it| it.0));
        assert_eq!(hidden, [TABLES[0], TABLES[2]].map(|table| Scope::Table(DATABASE, table)));
    }
}
