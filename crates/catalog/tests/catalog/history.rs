//! For each release, a short life of a cluster that uses every record, change and refusal it added.
//!
//! What each produced at its release is in `released/`, so a released history may not be edited.

use std::time::Duration;

use windlass_base::{
    ColumnId, ColumnKind, DatabaseId, Epoch, Incarnation, Level, Sequence, ShardId, StreamId, StreamPosition,
    TableId,
};
use windlass_catalog::{
    Ailment, AssetChange, AssetColumn, AssetFile, AssetSchema, AssetType, Blocker, Change, Closure, Deed,
    DescentReport, DescentStep, Destination, Gate, Graft, GraftKind, Grant, Group, Handoff, Left, Manifested,
    NodeInfo, Note, Original, Part, PastChange, Pin, PinKind, Position, Promotion, Quota, Reach, Record,
    RecordId, Refusal, RowFilter, Scope, Shortening, SiteChange, SiteId, SiteNode, Standby, StoredView,
    Terms, Token, Turn,
};

use crate::model::{Model, ensure};

pub struct History {
    pub release: &'static str,
    pub level: Level,
    pub model: Model,
    pub changes: Vec<Change>,
    pub refusals: Vec<Refusal>,
}

/// Oldest first.
pub fn histories() -> Vec<History> {
    vec![
        release_0_1_0(),
        release_0_2_0(),
        release_0_3_0(),
        release_0_4_0(),
        release_0_5_0(),
        release_0_8_0(),
        sites_of_0_8_0(),
        release_0_9_0(),
        release_0_9_1(),
    ]
}

/// A skip-safe record of a type that no release will know. An empty body deletes.
pub fn note(scope: Scope, key: &'static str, body: &'static str) -> Change {
    let (id, tombstone) = (RecordId(60_000), body.is_empty());
    Change::Attach(Record { id, skip_safe: true, tombstone, scope, key: key.into(), body: body.into() })
}

fn release_0_1_0() -> History {
    let (old, new, database) = (Level(21), Level(22), DatabaseId(1));
    let mut model =
        Model::new(old, &[("a", old), ("b", new), ("c", old), ("d", old), ("a", new), ("e", new)]);
    let every_kind = ["t", "f", "i", "u", "b", "s"].into_iter().zip(ColumnKind::ALL).collect::<Vec<_>>();
    let [b, c, d, a, e] = [2, 3, 4, 5, 6].map(Incarnation);
    let mut changes = vec![
        ensure("wind", "turbine", &every_kind),
        ensure("wind", "turbine", &[("WMET_HorWdSpd", ColumnKind::Float)]),
        ensure("wind", "mast", &[("höhe", ColumnKind::Float)]),
        Change::EnsureDatabase { name: "solar/weekly".into() },
        Change::EnsureDatabase { name: "tide".into() },
        note(Scope::Cluster, "kept", "1"),
        note(Scope::Database(database), "deleted", "2"),
        note(Scope::Database(database), "deleted", ""),
        note(Scope::Database(DatabaseId(2)), "dropped", "3"),
        note(Scope::Table(database, TableId(1)), "replaced", "4"),
        note(Scope::Table(database, TableId(1)), "replaced", "5"),
        note(Scope::Column(database, TableId(1), ColumnId(6)), "unit", "m/s"),
        note(Scope::Table(database, TableId(2)), "dropped", "6"),
        Change::DropTable { database, table: TableId(2) },
        Change::DropDatabase { database: DatabaseId(2) },
        Change::Drain { member: c },
        Change::Leave { member: c },
        Change::Evict { member: d },
        Change::Forget { name: "d".into() },
        Change::Hold,
        Change::Resume,
        Change::Hold,
        Change::Raise { level: new, despite_hold: true },
        Change::Assign { shard: ShardId(1), expected: Epoch(8), owner: a, home: Some("e".into()) },
        Change::Split {
            shard: ShardId(1),
            expected: Epoch(31),
            at: Position::new(TableId(1), 1 << 63),
            owners: [b, e],
        },
        Change::Evict { member: e },
        Change::Drain { member: b },
    ];
    changes.iter().for_each(|change| model.commit(change.clone()).unwrap());

    let node = NodeInfo { name: "n".into(), url: "u".into(), peer_address: "p".into(), version: "v".into() };
    changes.push(Change::Join { node, follows: Some(a), level: new, joined_at: -1, nonce: 300 });
    let blockers = vec![Blocker { name: "n".into(), version: "v".into(), level: old }];
    let (existing, wanted) = (ColumnKind::Tag, ColumnKind::Float);
    let refusals = vec![
        Refusal::ColumnConflict { table: "t".into(), column: "c".into(), existing, wanted },
        Refusal::Invalid("i".into()),
        Refusal::Limit("l".into()),
        Refusal::NotFound("n".into()),
        Refusal::NotMember(a),
        Refusal::Moved(ShardId(1)),
        Refusal::Gated(Gate {
            feature: "f".into(),
            required: new,
            committed: old,
            blockers: blockers.clone(),
            held: true,
        }),
        Refusal::BinaryTooOld { supported: old, committed: new },
        Refusal::RaiseBlocked { level: new, blockers },
        Refusal::Held,
        Refusal::Overtaken,
    ];
    History { release: "0.1.0", level: new, model, changes, refusals }
}

fn release_0_2_0() -> History {
    let (old, new, database, table) = (Level(22), Level(31), DatabaseId(1), TableId(1));
    let mut model = Model::new(old, &[("a", new)]);
    let (tag, float) = (ColumnKind::Tag, ColumnKind::Float);
    let [site, device, mistyped, misnamed] = [0, 1, 2, 3].map(ColumnId);
    let delete = |table, first, last, tags: &[(ColumnId, &str)], nonce| {
        let tags = tags.iter().map(|&(column, value)| (column, value.into())).collect();
        Change::DeleteRows { database, table, rows: RowFilter { first, last, tags }, nonce }
    };
    let token = |name: &str, hash| {
        let (wind, all) = (Some("wind".into()), None);
        let grants = vec![
            Grant { database: wind, read: false, write: true },
            Grant { database: all, read: true, write: false },
        ];
        Change::CreateToken(Token {
            name: name.into(),
            hash: [hash; 32],
            grants,
            created_at: 9,
            terms: Terms::default(),
        })
    };
    let changes = vec![
        ensure(
            "wind",
            "turbine",
            &[("site", tag), ("device", tag), ("rpm", ColumnKind::String), ("sped", float)],
        ),
        ensure("wind", "mast", &[("height", float)]),
        Note::Description.set(Scope::Table(database, table), "One row a second"),
        Note::Description.set(Scope::Column(database, table, site), "Removed"),
        Note::Description.set(Scope::Column(database, table, site), ""),
        Note::Unit.set(Scope::Column(database, table, mistyped), "dropped"),
        Note::Unit.set(Scope::Column(database, table, misnamed), "m/s"),
        Change::Raise { level: new, despite_hold: false },
        Change::SetRetention {
            database,
            table: None,
            retention: Some(Duration::from_millis(86_400_500)),
            now: 100,
        },
        Change::SetRetention {
            database,
            table: Some(TableId(2)),
            retention: Some(Duration::from_secs(60)),
            now: 100,
        },
        Change::SetRetention { database, table: Some(TableId(2)), retention: None, now: 100 },
        Change::SetRetention { database, table: Some(table), retention: Some(Duration::MAX), now: 100 },
        Change::SetRetention { database, table: None, retention: None, now: 200 },
        Change::DropField { database, table, column: mistyped },
        ensure("wind", "turbine", &[("rpm", float)]),
        Change::RenameField { database, table, column: misnamed, name: "speed".into() },
        delete(table, -5, 10, &[(device, "d1"), (site, "north")], 1),
        delete(table, 0, 20, &[(site, "south")], 2),
        delete(table, i64::MIN, i64::MAX, &[(site, "north")], 3),
        delete(TableId(2), 0, 0, &[], 4),
        Change::DropTable { database, table: TableId(2) },
        token("kept", 1),
        token("revoked", 2),
        Change::RevokeToken { hash: [2; 32] },
    ];
    changes.iter().for_each(|change| model.commit(change.clone()).unwrap());
    History { release: "0.2.0", level: new, model, changes, refusals: vec![Refusal::Exists("e".into())] }
}

fn release_0_3_0() -> History {
    let (level, database) = (Level(32), DatabaseId(1));
    let mut model = Model::new(level, &[("a", level)]);
    let delete = |table, time| {
        let rows = RowFilter { first: time, last: time, tags: Vec::new() };
        Change::DeleteRows { database, table: TableId(table), rows, nonce: 1 }
    };
    let changes = vec![
        ensure("wind", "turbine", &[("kw", ColumnKind::Float)]),
        ensure("wind", "mast", &[("height", ColumnKind::Float)]),
        delete(1, 1),
        delete(2, 1),
        delete(1, 2),
        Change::RetireDeletes { database, through: Sequence(model.catalog.sequence().0 + 4) },
    ];
    changes.iter().for_each(|change| model.commit(change.clone()).unwrap());
    assert_eq!(model.catalog.database(database).unwrap().delete_count(), 1);
    History { release: "0.3.0", level, model, changes, refusals: Vec::new() }
}

fn release_0_4_0() -> History {
    let (level, database, table) = (Level(55), DatabaseId(1), TableId(1));
    let mut model = Model::new(level, &[("a", level), ("b", level)]);
    let mut changes = Vec::new();
    let mut commit = |model: &mut Model, change: Change| {
        model.commit(change.clone()).unwrap();
        changes.push(change);
    };
    let fields = ["a", "b", "c", "d", "e", "f"].map(|name| (name, ColumnKind::Integer));
    commit(&mut model, ensure("wind", "turbine", &fields));
    commit(&mut model, Note::Unit.set(Scope::Column(database, table, ColumnId(2)), "dropped"));
    commit(&mut model, Change::DropField { database, table, column: ColumnId(4) });
    let columns = [1, 2, 4, 5].map(ColumnId).into_iter().collect();
    commit(&mut model, Change::DropFields { database, table, columns });
    let wind = model.catalog.database(database).unwrap().clone();
    for (quota, limit) in [(Quota::Columns, Some(300)), (Quota::Tables, Some(7)), (Quota::Tables, None)] {
        commit(&mut model, quota.set(&wind, limit));
    }
    commit(&mut model, Change::set_default_policy(database, "ett år"));
    commit(&mut model, Change::EnsureDatabase { name: "tide".into() });
    let grants = ["tide", "wind"].map(|name| Grant { database: Some(name.into()), read: true, write: false });
    let token = Token {
        name: "t".into(),
        hash: [1; 32],
        grants: grants.into(),
        created_at: 9,
        terms: Terms::default(),
    };
    let terms = Terms { operator: true, expires_at: Some(10), unknown: vec![(7, "later".into())] };
    commit(&mut model, Token { name: "o".into(), hash: [2; 32], terms, ..token.clone() }.creation());
    let [token_name, address, action, db, detail] = ["o", "a:1", "drop", "wind", "d"].map(String::from);
    let deed = Deed {
        nonce: 1,
        time: 2,
        token: token_name,
        address,
        action,
        database: db,
        table: "t".into(),
        detail,
    };
    commit(&mut model, Change::Record(deed));
    commit(&mut model, Change::CreateToken(token));
    commit(&mut model, ensure("wind", "mast", &[("height", ColumnKind::Float)]));
    let (field, mast) = (Scope::Column(database, table, ColumnId(3)), Scope::Table(database, TableId(2)));
    commit(&mut model, Note::Unit.set(field, "kept"));
    for scope in [field, mast, Scope::Database(database)] {
        commit(&mut model, Change::Hide { scope, until: 5, keep_tokens: false });
        commit(&mut model, Change::Unhide { scope, name: "back".into() });
    }
    for scope in [field, mast] {
        commit(&mut model, Change::Hide { scope, until: 6, keep_tokens: true });
    }
    commit(&mut model, Change::Purge { scope: mast, until: 6 });
    for (table, seconds) in [(None, 60), (Some(table), 30)] {
        let shortening = Shortening { retention: Some(Duration::from_secs(seconds)), until: 7 };
        commit(&mut model, Change::Shorten { database, table, shortening });
    }
    commit(&mut model, Change::CarryOutShortening { database, table: None, until: 7, now: 8 });
    commit(&mut model, Change::DropDatabaseAndGrants { database: DatabaseId(2) });
    let (stream, [a, b]) = (StreamId(1), [1, 2].map(Incarnation));
    let shard = model.catalog.database(database).unwrap().shards()[0].clone();
    commit(&mut model, Change::SwitchToStream { shard: shard.id, expected: shard.epoch });
    commit(&mut model, Change::RenameField { database, table, column: ColumnId(0), name: "z".into() });
    let end = |generation, end, sealed, handoffs| Change::EndGeneration {
        stream,
        generation,
        end,
        sealed,
        writer: a,
        handoffs,
    };
    commit(&mut model, end(1, 300, true, vec![]));
    commit(&mut model, Change::EnsureDatabase { name: "sun".into() });
    let sun = model.catalog.database_named("sun").unwrap().shards()[0].id;
    let handoff = |shard, to| Handoff { shards: vec![shard], to };
    let handoffs =
        vec![handoff(shard.id, Destination::New(b)), handoff(sun, Destination::Existing(StreamId(2)))];
    commit(&mut model, end(2, 400, false, handoffs));
    commit(&mut model, Change::RaiseFloor { stream, generation: 3, floor: 350 });
    assert_eq!(model.catalog.route(&shard).unwrap().earlier, [(stream, 400)]);
    commit(&mut model, Change::RaiseFloor { stream, generation: 3, floor: 400 });
    commit(&mut model, Change::CloseStream { stream });
    let handoffs = vec![handoff(sun, Destination::New(a))];
    commit(
        &mut model,
        Change::EndGeneration {
            stream: StreamId(2),
            generation: 1,
            end: 7,
            sealed: false,
            writer: b,
            handoffs,
        },
    );
    let cuts = vec![(Position::MIN, a), (Position::new(table, 5), b), (Position::new(table, 9), a)];
    for children in [cuts, vec![(Position::MIN, b)]] {
        let manifested = Manifested::all_but(&model.catalog, vec![sun]).change();
        commit(&mut model, manifested);
        let shards = model.catalog.database(database).unwrap().shards();
        let (parents, forgotten) =
            (shards.iter().map(|it| (it.id, it.epoch)).collect(), shards[0].ancestors.clone());
        commit(&mut model, Change::Reshard { parents, forgotten, children });
    }
    assert_eq!(model.catalog.database(database).unwrap().shards()[0].ancestors.len(), 3);
    History { release: "0.4.0", level, model, changes, refusals: Vec::new() }
}

fn release_0_5_0() -> History {
    let level = Level(67);
    let mut model = Model::new(level, &[("a", level), ("b", level)]);
    let mut changes = Vec::new();
    let mut commit = |model: &mut Model, change: Change| {
        model.commit(change.clone()).unwrap();
        changes.push(change);
    };
    commit(&mut model, ensure("wind", "turbine", &[("kw", ColumnKind::Float)]));
    roll_up(&mut model, &mut commit);
    let stream = StreamId(1);
    commit(&mut model, Change::FreeSlots { stream, generation: 1, runs: vec![(3, 5), (9, 20)] });
    commit(&mut model, Change::FreeSlots { stream, generation: 1, runs: vec![(5, 7)] });
    commit(&mut model, Change::RaiseFloor { stream, generation: 1, floor: 4 });
    assert_eq!(Vec::from_iter(model.catalog.stream(stream).unwrap().kept(21)), [7, 8, 20]);
    let plan =
        windlass_catalog::StreamPlan { standing: 2, reserves: vec![Incarnation(2)], extras: Vec::new() };
    commit(&mut model, Change::PlanStreams(plan));
    assert_eq!(model.catalog.standing_streams().len(), 2);
    commit(&mut model, windlass_catalog::Hold::new("audit", "ann", "until Friday", 1_800_000_000).put());
    commit(&mut model, Change::set_roll(Some(br#"{"phase":"passed"}"#.into())));
    History { release: "0.5.0", level, model, changes, refusals: Vec::new() }
}

fn release_0_8_0() -> History {
    let (old, level, [a, b]) = (Level(67), Level(83), [1, 2].map(Incarnation));
    let mut model = Model::new(old, &[("a", level), ("b", level)]);
    let mut changes = Vec::new();
    let mut commit = |model: &mut Model, change: Change| {
        model.commit(change.clone()).unwrap();
        changes.push(change);
    };
    let raise = Change::Raise { level, despite_hold: true };
    commit(&mut model, raise.clone());
    for left in [vec![Left { what: "segments".into(), count: 2, bytes: 300 }], Vec::new()] {
        commit(&mut model, Change::Descend(DescentStep::Begin { to: old }));
        let since = model.catalog.sequence();
        for member in [a, b] {
            let report = DescentReport { as_of: model.catalog.sequence(), left: left.clone() };
            commit(&mut model, Change::Descend(DescentStep::Report { since, member, report }));
        }
        let end =
            if left.is_empty() { DescentStep::Finish { since } } else { DescentStep::Abandon { since } };
        commit(&mut model, Change::Descend(end));
    }
    commit(&mut model, ensure("wind", "turbine", &[("site", ColumnKind::Tag), ("kw", ColumnKind::Float)]));
    commit(&mut model, raise);

    let wind = |model: &Model| model.catalog.database(DatabaseId(1)).unwrap().clone();
    let shard = wind(&model).shards()[0].clone();
    let follower = Pin::on(&shard, b, PinKind::Follower, 9);
    commit(&mut model, follower.clone().change());
    commit(&mut model, follower.id.end());
    commit(&mut model, Change::Assign { shard: shard.id, expected: shard.epoch, owner: b, home: None });
    let groups =
        vec![Group { tag: "site".into(), tables: [(TableId(1), ColumnId(0))].into_iter().collect() }];
    let children = vec![(Position::MIN, a), (Position::new(TableId(1), 9), b)];
    let parents = vec![(shard.id, wind(&model).shards()[0].epoch)];
    for change in [
        Manifested::all_but(&model.catalog, Vec::new()).change(),
        wind(&model).want_tag(Some("site")),
        Change::Repartition { parents, forgotten: Vec::new(), groups, children },
    ] {
        commit(&mut model, change);
    }
    define_assets(&mut model, &mut commit);

    let node = NodeInfo { name: "q".into(), ..NodeInfo::default() };
    let join =
        vec![Change::Join { node, follows: None, level, joined_at: 0, nonce: 99 }, Change::query_role("q")];
    for intent in [join, vec![Pin::for_copy(9, 0).change()]] {
        model.commit_as(None, vec![intent.clone().into()]).remove(0).unwrap();
        changes.extend(intent);
    }
    History { release: "0.8.0", level, model, changes, refusals: Vec::new() }
}

fn release_0_9_0() -> History {
    let level = Level(109);
    let mut model = Model::new(Level(94), &[("a", level), ("b", level)]);
    let mut changes = Vec::new();
    let mut commit = |model: &mut Model, change: Change| {
        model.commit(change.clone()).unwrap();
        changes.push(change);
    };
    commit(&mut model, ensure("wind", "turbine", &[("site", ColumnKind::Tag), ("kw", ColumnKind::Float)]));
    commit(&mut model, Change::Raise { level, despite_hold: true });
    let (database, every, now) = (DatabaseId(1), Duration::from_secs(60), 7_230_000_000_000);
    let terms =
        windlass_catalog::RollupTerms { name: "r".into(), every, tables: Vec::new(), retention: None };
    let of_rollups = |change| Change::Rollup { database, change };
    for change in [
        PastChange::Cut { time: 5, after: Sequence(0) }.into(),
        of_rollups(windlass_catalog::RollupChange::Create { terms, now }),
        Change::SetRetention { database, table: None, retention: Some(60 * every), now },
        of_rollups(windlass_catalog::RollupChange::Close { now }),
        of_rollups(windlass_catalog::RollupChange::Seal { through: Sequence(u64::MAX) }),
    ] {
        commit(&mut model, change);
    }
    let settlement =
        model.catalog.database(database).unwrap().due_settlement(model.catalog.sequence()).unwrap();
    commit(&mut model, PastChange::Settle { database, settlement }.into());
    let landing = model.catalog.note_landing(model.catalog.horizon().unwrap().sequence, 9).unwrap();
    commit(&mut model, landing);
    stop_a_sender(&mut model, &mut commit);
    let note = model.catalog.note_undo_window(true).unwrap();
    commit(&mut model, note);
    changes.push(PastChange::ForgoRows.into());
    History { release: "0.9.0", level, model, changes, refusals: Vec::new() }
}

fn release_0_9_1() -> History {
    let reprieve = |was_open_from| {
        let rows = RowFilter { first: i64::MIN, last: 7, tags: Vec::new() };
        let delete = windlass_catalog::RowDelete { sequence: windlass_base::Sequence(4), rows, nonce: 9 };
        windlass_catalog::Reprieve { table: TableId(1), delete, was_open_from }
    };
    let level = windlass_catalog::SUPPORTED_LEVEL;
    let mut model = Model::new(Level(109), &[("a", level), ("b", level)]);
    let changes = vec![
        ensure("wind", "turbine", &[("site", ColumnKind::Tag), ("kw", ColumnKind::Float)]),
        Change::Raise { level, despite_hold: true },
        Change::Attach(reprieve(None).record(DatabaseId(1))),
        Change::Attach(reprieve(Some(-5)).record(DatabaseId(1))),
    ];
    for change in &changes {
        model.commit(change.clone()).unwrap();
    }
    History { release: "0.9.1", level, model, changes, refusals: Vec::new() }
}

fn stop_a_sender(model: &mut Model, commit: &mut impl FnMut(&mut Model, Change)) {
    use windlass_catalog::{TokenLimit, WriteLimit};

    let (database, hash) = (model.catalog.database(DatabaseId(1)).unwrap().clone(), [7; 32]);
    let grants = vec![Grant { database: None, read: false, write: true }];
    commit(
        model,
        Token { name: "t".into(), hash, grants, created_at: 1, terms: Terms::default() }.creation(),
    );
    TokenLimit::ALL.into_iter().for_each(|it| commit(model, it.set(&hash, Some(5))));
    WriteLimit::ALL.into_iter().for_each(|it| commit(model, it.set(&database, Some(6))));
    let tags = vec![(ColumnId(0), RowFilter::ANY_VALUE.into())];
    let rows = RowFilter { first: i64::MIN, last: i64::MAX, tags };
    commit(model, Change::DeleteRows { database: database.id, table: TableId(1), rows, nonce: 4 });
    commit(model, Change::RevokeToken { hash });
    let grants = vec![Grant { database: Some("wind".into()), read: true, write: false }];
    let setting = model.catalog.set_group("g", grants, 2).unwrap();
    commit(model, setting);
    let hash = model.catalog.group("g").unwrap().hash;
    commit(model, Change::RevokeToken { hash });
}

/// Zones, the past and a second site.
fn sites_of_0_8_0() -> History {
    let (level, b, source, site) = (Level(94), Incarnation(2), DatabaseId(1), SiteId(7));
    let mut model = Model::new(level, &[("a", level), ("b", level)]);
    let mut changes = Vec::new();
    let mut commit = |model: &mut Model, change: Change| {
        model.commit(change.clone()).unwrap();
        changes.push(change);
    };
    let rows = RowFilter { first: 1, last: 2, tags: Vec::new() };
    let (name, tables) = ("copy".into(), vec!["turbine".into()]);
    for change in [
        Change::sideline(b, Ailment::Lossy),
        Change::reinstate(b),
        Change::cordon("b", true),
        Change::cordon("b", false),
        ensure("wind", "turbine", &[("kw", ColumnKind::Float)]),
        PastChange::Cut { time: 5, after: Sequence(0) }.into(),
        Change::DeleteRows { database: source, table: TableId(1), rows, nonce: 3 },
        PastChange::BeginCopy { source, name, nonce: 6, until: 9, tables }.into(),
    ] {
        commit(&mut model, change);
    }
    let [database, copy] = [1, 2].map(|id| model.catalog.database(DatabaseId(id)).unwrap().clone());
    let tables = Vec::from_iter(model.parts[&Part::table(source, TableId(1))].clone().into_table());
    let sequence = model.catalog.sequence();
    let original = Original { database: database.clone(), tables, sequence, as_of: 6 };
    for change in original.fill(&database, &copy, TableId(2)).into_iter().flat_map(|it| it.changes) {
        commit(&mut model, change);
    }
    let graft = Graft { id: 8, source, below: sequence, since: sequence, until: 9, kind: GraftKind::Restore };
    commit(&mut model, PastChange::Graft { database: copy.id, graft }.into());
    let nodes = Vec::from_iter(model.catalog.members().map(|member| SiteNode::of(member)));
    for change in [
        PastChange::EndGrafts { database: copy.id, through: model.catalog.sequence() }.into(),
        Change::Site(SiteChange::Enrol(Standby { site, nodes })),
        Change::Site(SiteChange::Close(Closure::Yielded { to: site, nonce: 4 })),
    ] {
        commit(&mut model, change);
    }
    let (after, from, urls) = (model.catalog.sequence(), Some(SiteId(1)), vec!["http://c".into()]);
    let ends = Vec::from_iter(model.catalog.streams().map(|it| StreamPosition { stream: it.id, slot: 3 }));
    let promotion = Promotion { term: 1, site, from, after, ends, as_of: 10, urls };
    let reach = Reach::default().with(None, &model.catalog);
    commit(&mut model, Change::Site(SiteChange::Promote { promotion, reach }));
    History { release: "0.8.0-sites", level, model, changes, refusals: Vec::new() }
}

fn define_assets(model: &mut Model, commit: &mut impl FnMut(&mut Model, Change)) {
    let database = DatabaseId(1);
    let id =
        AssetColumn { name: "id".into(), kind: AssetType::Text { max_chars: Some(3) }, is_required: true };
    for (number, table, name) in [(8, "dropped", "gone"), (9, "asset", "view")] {
        let view = StoredView { columns: vec!["a".into()], query: "SELECT 1".into() };
        commit(model, AssetChange::PutView { replaces: None, view }.of(database, name));
        let schema = AssetSchema { id: number, columns: vec![id.clone()], key: vec![0] };
        commit(model, AssetChange::CreateTable { schema }.of(database, table));
    }
    let [view, table, expected] = [3, 2, 0].map(|ago| Sequence(model.catalog.sequence().0 - ago));
    let index = Some(AssetFile { base: expected, nonce: 7 });
    let turn = Some(Turn { nonce: 6, lasts: Duration::from_secs(2) });
    commit(model, AssetChange::DropView { expected: view }.of(database, "gone"));
    commit(model, AssetChange::DropTable { expected: table }.of(database, "dropped"));
    commit(model, AssetChange::SetRows { expected, index }.of(database, "asset"));
    commit(model, AssetChange::SetTurn { expected: None, turn }.of(database, "asset"));
}

fn roll_up(model: &mut Model, commit: &mut impl FnMut(&mut Model, Change)) {
    use windlass_catalog::RollupChange::{Close, Destroy, Hide, Seal, Unhide};

    use crate::model::{change_rollups as change, create_rollup as create};
    let (database, table) = (DatabaseId(1), TableId(1));
    for (table, seconds) in [(None, 60), (Some(table), 30)] {
        let retention = Some(Duration::from_secs(seconds));
        commit(model, Change::SetRetention { database, table, retention, now: 0 });
    }
    commit(model, create("one", 1, &[table], 1));
    commit(model, create("ten", 600, &[], 2));
    commit(model, change(Close { now: 100_000_000_000 }));
    commit(model, change(Seal { through: model.catalog.sequence() }));
    let [one, ten] = [0, 1].map(|index| model.catalog.database(database).unwrap().rollups()[index].id);
    commit(model, change(Hide { id: one, until: 3 }));
    commit(model, change(Unhide { id: one, name: "back".into() }));
    commit(model, change(Hide { id: ten, until: 4 }));
    commit(model, change(Destroy { id: one, until: None }));
}
