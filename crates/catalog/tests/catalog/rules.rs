//! What is granted, what is refused, and what follows.

use windlass_base::ColumnKind::{Float, Tag};
use windlass_base::{DatabaseId, Incarnation, Level, SealError, ShardId, TableId};
use windlass_catalog::records::{DROP_DATABASE, SPLIT};
use windlass_catalog::records::{RETIRE_DELETES, WIDE_NAMES};
use windlass_catalog::{
    BASE_LEVEL, Change, Departure, Limits, NodeInfo, Position, Record, RecordId, Refusal, ReplayError,
    SUPPORTED_LEVEL, Scope, check_database_name,
};

use crate::history::note;
use crate::model::{Model, ensure};

const A: Incarnation = Incarnation(1);
const B: Incarnation = Incarnation(2);
const DB: DatabaseId = DatabaseId(1);

/// Members A and B, and table 1 of database 1 in shard 1 on A.
fn cluster() -> Model {
    let mut model = Model::new(SUPPORTED_LEVEL, &[("a", SUPPORTED_LEVEL), ("b", SUPPORTED_LEVEL)]);
    model.commit(ensure("db", "t", &[("c", Float)])).unwrap();
    model
}

fn split(model: &Model, shard: u32, table: u32, hash: u64) -> Change {
    let (shard, at) = (ShardId(shard), Position::new(TableId(table), hash));
    Change::Split { shard, expected: model.catalog.shard(shard).unwrap().epoch, at, owners: [A, B] }
}

#[test]
fn a_refused_intent_leaves_no_schema_behind() {
    let mut model = cluster();
    let before = model.catalog.clone();
    let conflict = ensure("db", "t", &[("new", Float), ("c", Tag)]);
    let whole = vec![ensure("other", "u", &[("x", Tag)]), ensure("db", "t", &[("y", Tag)]), conflict.clone()];
    assert!(matches!(
        model.commit(conflict),
        Err(Refusal::ColumnConflict { existing: Float, wanted: Tag, .. })
    ));
    assert!(model.commit(whole).is_err());
    assert!(model.commit(ensure("other", "u", &[("x", Tag), ("x", Float)])).is_err());
    assert!(model.commit(ensure("other", "u", &[("time", Float)])).is_err());
    assert!(model.commit(ensure("other", "", &[("x", Float)])).is_err());
    assert_eq!((&model.catalog, model.columns("db", "t").unwrap()), (&before, vec!["c".to_owned()]));
}

#[test]
fn a_repeated_intent_writes_nothing() {
    let mut model = cluster();
    let changes = [
        ensure("db", "t", &[("d", Tag), ("c", Float), ("d", Tag)]),
        Change::Hold,
        Change::Drain { member: B },
        Change::Evict { member: B },
        Change::DropTable { database: DB, table: TableId(1) },
        Change::DropDatabase { database: DB },
    ];
    for change in changes {
        let expected = model.catalog.sequence().next();
        (0..2).for_each(|_| model.commit(change.clone()).unwrap());
        assert_eq!(model.catalog.sequence(), expected, "{change:?}");
    }
}

#[test]
fn limits_bind_only_what_is_new() {
    let mut model = cluster();
    model.limits = Limits {
        databases: 1,
        tables_per_database: 1,
        columns_per_table: 1,
        attachment_bytes: 1,
        ..Limits::default()
    };
    let refused = [
        ensure("x", "t", &[]),
        ensure("db", "x", &[]),
        ensure("db", "t", &[("x", Tag)]),
        note(Scope::Cluster, "k", "v"),
    ];
    for change in refused {
        assert!(matches!(model.commit(change), Err(Refusal::Limit(_))));
    }
    model.commit(ensure("db", "t", &[("c", Float)])).unwrap();
}

#[test]
fn database_names_follow_the_clients_rules() {
    let wide = ["_internal", "Wind Park.North", "vindpark_smøla/ett år"];
    assert!(["a", "9_x-y", "db/rp"].iter().chain(&wide).all(|name| check_database_name(name).is_ok()));
    assert!(
        ["", "a/b/c", "a/", "/a", "..", "a\\b", "a\nb"].iter().all(|name| check_database_name(name).is_err())
    );
    for (level, is_allowed) in [(RETIRE_DELETES.level(), false), (WIDE_NAMES.level(), true)] {
        let mut model = Model::new(level, &[("a", level)]);
        for name in wide {
            let outcome = model.commit(Change::EnsureDatabase { name: name.into() });
            assert!(
                if is_allowed { outcome.is_ok() } else { matches!(outcome, Err(Refusal::Gated(_))) },
                "{name}"
            );
        }
    }
}

#[test]
fn a_drop_invalidates_older_stamps_and_its_id_is_not_reused() {
    let mut model = cluster();
    let stamp = model.catalog.sequence();
    model.commit(ensure("db", "t", &[("d", Float)])).unwrap();
    assert!(!model.catalog.invalidated_since(DB, stamp));
    model
        .commit(vec![Change::DropTable { database: DB, table: TableId(1) }, ensure("db", "t", &[("c", Tag)])])
        .unwrap();
    let catalog = &model.catalog;
    assert!(catalog.invalidated_since(DB, stamp) && !catalog.invalidated_since(DB, catalog.sequence()));
    assert_eq!(
        [1, 2].map(|table| catalog.tables_invalidated_since(DB, stamp, [TableId(table)])),
        [true, false]
    );
    assert_eq!([1, 2, 3].map(|table| catalog.is_table_dropped(DB, TableId(table))), [true, false, false]);
}

#[test]
fn a_table_is_dropped_only_through_its_own_database() {
    let mut model = cluster();
    model.commit(ensure("other", "t", &[])).unwrap();
    let misplaced = model.commit(Change::DropTable { database: DB, table: TableId(2) });
    assert!(matches!(misplaced, Err(Refusal::NotFound(_))));
}

#[test]
fn new_databases_go_to_the_active_member_with_fewest_shards() {
    let mut model = cluster();
    model.commit(ensure("second", "t", &[])).unwrap();
    model.commit(vec![Change::Drain { member: A }, ensure("third", "t", &[])]).unwrap();
    assert_eq!(model.catalog.shards().map(|shard| shard.owner.unwrap()).collect::<Vec<_>>(), [A, B, B]);
}

#[test]
fn no_two_tenures_of_a_shard_share_an_epoch() {
    let mut model = cluster();
    let (shard, epoch) = (ShardId(1), model.catalog.shard(ShardId(1)).unwrap().epoch);
    let assign = |expected, owner| Change::Assign { shard, expected, owner, home: None }.into();
    let verdicts =
        model.commit_as(Some(A), vec![assign(epoch, B), assign(epoch, A), assign(epoch.next(), A)]);
    assert_eq!(verdicts, [Ok(()), Err(Refusal::Moved(shard)), Err(Refusal::Moved(shard))]);
    assert!(model.catalog.shard(shard).unwrap().is_held_by(B, epoch.next()));
}

#[test]
fn a_departed_member_owns_nothing_and_changes_nothing() {
    let mut model = cluster();
    let verdicts = model.commit_as(Some(A), vec![Change::Evict { member: A }.into(), Change::Hold.into()]);
    assert_eq!(verdicts, [Ok(()), Err(Refusal::NotMember(A))]);
    let shard = model.catalog.database(DB).unwrap().shard_at(Position::new(TableId(1), 0));
    assert_eq!((shard.owner, shard.home.as_str(), model.catalog.coordinator()), (None, "a", Some(B)));
    assert!(model.commit_as(None, vec![Change::Hold.into()])[0].is_err());
}

#[test]
fn splits_cover_every_series_once_and_remember_their_ancestors() {
    let mut model = cluster();
    model.commit(split(&model, 1, 2, 0)).unwrap();
    model.commit(split(&model, 3, 2, 100)).unwrap();
    for outside in [split(&model, 4, 2, 0), split(&model, 4, 2, 100)] {
        assert!(matches!(model.commit(outside), Err(Refusal::Invalid(_))));
    }
    let database = model.catalog.database(DB).unwrap();
    let of_table = |table| {
        let shards = database.shards_of_table(TableId(table)).iter();
        shards
            .map(|shard| (shard.id.0, shard.places(TableId(table)).unwrap().run(Default::default())))
            .collect::<Vec<_>>()
    };
    assert_eq!(of_table(1), [(2, 0..=u64::MAX)]);
    assert_eq!(of_table(2), [(4, 0..=99), (5, 100..=u64::MAX)]);
    assert_eq!(database.shards()[0].places(TableId(2)), None);
    assert_eq!(model.catalog.heirs_of(ShardId(3)).map(|shard| shard.id.0).collect::<Vec<_>>(), [4, 5]);
    assert!(!model.catalog.is_shard_dropped(ShardId(1)));
    model.commit(Change::DropDatabase { database: DB }).unwrap();
    assert_eq!([1, 5, 6].map(|id| model.catalog.is_shard_dropped(ShardId(id))), [true, true, false]);
}

#[test]
fn the_roster_outlives_eviction_and_restarts() {
    let mut model = Model::new(BASE_LEVEL, &[("canary", SUPPORTED_LEVEL), ("old", BASE_LEVEL)]);
    let since = model.catalog.member(A).unwrap().joined_at;
    model.commit(Change::Evict { member: B }).unwrap();
    model.join("canary", SUPPORTED_LEVEL).unwrap();
    let roster: Vec<_> = model.catalog.roster().map(|entry| (entry.level, entry.departure)).collect();
    assert_eq!(roster, [(SUPPORTED_LEVEL, None), (BASE_LEVEL, Some(Departure::Evicted))]);
    assert_eq!(model.catalog.roster().next().unwrap().level_since, since);

    model.commit(Change::Raise { level: SUPPORTED_LEVEL, despite_hold: false }).unwrap();
    assert_eq!(model.catalog.roster().len(), 1);
    let too_old = Refusal::BinaryTooOld { supported: BASE_LEVEL, committed: SUPPORTED_LEVEL };
    assert_eq!(model.join("old", BASE_LEVEL), Err(too_old));
}

#[test]
fn an_old_binary_is_told_the_levels_before_it_meets_a_record() {
    let mut model = Model::new(BASE_LEVEL, &[("a", SUPPORTED_LEVEL)]);
    let before = model.catalog.clone();
    model.commit(Change::Raise { level: SUPPORTED_LEVEL, despite_hold: false }).unwrap();
    let too_new = SealError::TooNew { needed: SUPPORTED_LEVEL, supported: BASE_LEVEL };
    assert_eq!(before.apply(model.entries.last().unwrap(), BASE_LEVEL), Err(ReplayError::Seal(too_new)));
}

#[test]
fn only_attachments_can_be_attached_and_only_to_what_exists() {
    let mut model = cluster();
    let (key, body) = Default::default();
    let record = Record {
        id: DROP_DATABASE,
        skip_safe: false,
        tombstone: false,
        scope: Scope::Database(DB),
        key,
        body,
    };
    for disguised in [record.clone(), Record { id: SPLIT, skip_safe: true, ..record.clone() }] {
        assert!(matches!(model.commit(Change::Attach(disguised)), Err(Refusal::Invalid(_))));
    }
    let Err(Refusal::Gated(gate)) = model.commit(Change::Attach(Record { id: RecordId(999), ..record }))
    else {
        panic!("an unknown gated record passed")
    };
    assert_eq!((gate.required, gate.blockers.len()), (Level(999), 2));
    assert!(matches!(model.commit(note(Scope::Table(DB, TableId(9)), "k", "v")), Err(Refusal::NotFound(_))));
}

#[test]
fn the_delayed_join_of_a_dead_run_does_not_replace_a_live_one() {
    let mut model = cluster();
    let join = |nonce| {
        let node = NodeInfo { name: "b".into(), ..NodeInfo::default() };
        Change::Join { node, follows: Some(B), level: SUPPORTED_LEVEL, joined_at: 0, nonce }.into()
    };
    let (live, dead) = (100, 101);
    assert_eq!(
        model.commit_as(None, vec![join(live), join(dead), join(live)]),
        [Ok(()), Err(Refusal::Overtaken), Ok(())]
    );
    assert_eq!(model.catalog.member_named("b").unwrap().nonce, live);
}

#[test]
fn databases_must_fit_the_workers_without_one_of_them() {
    let mut model = Model::new(SUPPORTED_LEVEL, &["a", "b", "c"].map(|name| (name, SUPPORTED_LEVEL)));
    model.limits.databases_per_worker = 2;
    let create = |model: &mut Model, name| model.commit(ensure(name, "t", &[]));
    for name in ["one", "two", "three"] {
        create(&mut model, name).unwrap();
    }
    // The one that is away was not counted on.
    model.commit(Change::Evict { member: B }).unwrap();
    create(&mut model, "four").unwrap();
    assert!(matches!(create(&mut model, "five"), Err(Refusal::Limit(_))));
    model.commit(ensure("four", "other", &[])).unwrap();
    model.commit(Change::DropDatabase { database: DB }).unwrap();
    create(&mut model, "five").unwrap();
}
