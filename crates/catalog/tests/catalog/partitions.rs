//! A database gets another order.

use windlass_base::{ColumnId, ColumnKind, DatabaseId, Incarnation, Level, StreamId, TableId};
use windlass_catalog::checkpoint::Root;
use windlass_catalog::records::PARTITION;
use windlass_catalog::wire::Wire;
use windlass_catalog::{
    Change, Database, Destination, Group, Handoff, LOWEST_LEVEL, Manifested, Order, OrderId, Position,
    Records, Route, ShardRange,
};

use crate::model::{Model, ensure};

const FARM: DatabaseId = DatabaseId(1);
const NODES: [Incarnation; 2] = [Incarnation(1), Incarnation(2)];
const CUT: Position = Position::new(TableId(1), 9);

/// Three tables in two shards.
fn farm(level: Level) -> Model {
    let mut model = Model::new(level, &[("a", level), ("b", level)]);
    for table in ["t", "u", "v"] {
        model.commit(ensure("farm", table, &[("site", ColumnKind::Tag)])).unwrap();
    }
    let shard = database(&model).shards()[0].clone();
    model.commit(Change::Split { shard: shard.id, expected: shard.epoch, at: CUT, owners: NODES }).unwrap();
    vouch(&mut model);
    model
}

fn vouch(model: &mut Model) {
    model.commit(Manifested::all_but(&model.catalog, Vec::new()).change()).unwrap();
}

fn database(model: &Model) -> &Database {
    model.catalog.database(FARM).unwrap()
}

fn by_site(model: &Model, groups: &[&[u32]]) -> Change {
    let column = |&table| (TableId(table), ColumnId(0));
    Change::Repartition {
        parents: database(model).shards().iter().map(|it| (it.id, it.epoch)).collect(),
        forgotten: Vec::new(),
        groups: groups
            .iter()
            .map(|it| Group { tag: "site".into(), tables: it.iter().map(column).collect() })
            .collect(),
        children: vec![(Position::MIN, NODES[0]), (CUT, NODES[1])],
    }
}

#[test]
fn a_group_takes_the_place_of_its_first_table_and_a_checkpoint_keeps_that() {
    let mut model = farm(PARTITION.level());
    let change = by_site(&model, &[&[1, 3]]);
    let group = b"\x01\x04site\x02\x01\x00\x03\x00";
    assert_eq!(change.encode(), [&[51, 2, 2, 7, 3, 7, 0][..], group, &[2, 0, 0, 1, 1, 9, 2]].concat());
    model.commit(change.clone()).unwrap();
    let record = [&group[..], &[0, 2, 0, 0, 1, 4, 1, 1, 9, 1, 5, 2]].concat();
    let first = Records::new(&model.entries.last().unwrap().records).next().unwrap().unwrap();
    assert_eq!((first.id, first.body), (PARTITION, &record[..]));
    assert!(model.commit(change).is_err());
    assert_eq!([1, 2, 3].map(|table| database(&model).shards_of_table(TableId(table)).len()), [2, 1, 2]);
    assert!(!model.catalog.is_routed_to(FARM, ShardRange::ALL, StreamId(1)));

    let stored = Root::unwritten(model.catalog.clone()).encode();
    assert_eq!(*Root::decode(&stored, PARTITION.level()).unwrap().catalog, model.catalog);

    assert!(model.commit(by_site(&model, &[])).is_err(), "the new shards have no manifests yet");
    vouch(&mut model);
    model.commit(by_site(&model, &[])).unwrap();
    assert_eq!((database(&model).order(), database(&model).shards()[1].range.start), (&Order::HASH, CUT));
}

#[test]
fn an_order_that_is_unsound_or_above_the_level_is_refused() {
    let mut model = farm(PARTITION.level());
    let mut changes = vec![by_site(&model, &[&[1], &[1]]), by_site(&model, &[&[]])];
    for loses_parent in [false, true] {
        let mut change = by_site(&model, &[&[1]]);
        let Change::Repartition { parents, children, .. } = &mut change else { unreachable!() };
        if loses_parent {
            _ = parents.pop()
        } else {
            _ = children.remove(0)
        }
        changes.push(change);
    }
    let before = model.catalog.sequence();
    changes.into_iter().for_each(|change| assert!(model.commit(change).is_err()));
    assert_eq!(model.catalog.sequence(), before);

    let mut old = farm(LOWEST_LEVEL);
    for change in [by_site(&old, &[&[1]]), database(&old).want_tag(Some("site"))] {
        assert!(old.commit(change).unwrap_err().to_string().contains("feature level 81"));
    }
}

#[test]
fn shards_of_two_streams_read_both_until_their_generations_end() {
    let mut model = farm(PARTITION.level());
    let end = |stream, generation, end, handoffs| Change::EndGeneration {
        stream: StreamId(stream),
        generation,
        end,
        sealed: false,
        writer: NODES[0],
        handoffs,
    };
    let handoff = Handoff { shards: vec![database(&model).shards()[1].id], to: Destination::New(NODES[1]) };
    model.commit(end(1, 1, 5, vec![handoff])).unwrap();
    model.commit(by_site(&model, &[&[1]])).unwrap();
    let expect = |model: &Model, ends: &[u64]| {
        for (shard, stream) in database(model).shards().iter().zip([3, 4].map(StreamId)) {
            let earlier = (1..).map(StreamId).zip(ends.iter().copied()).collect();
            assert_eq!(model.catalog.route(shard), Some(&Route { stream, earlier }));
        }
    };
    expect(&model, &[Route::UNENDED; 2]);
    model.commit(end(1, 2, 8, Vec::new())).unwrap();
    expect(&model, &[8, Route::UNENDED]);
    assert_eq!([1, 2].map(|stream| model.catalog.is_end_awaited(StreamId(stream))), [false, true]);
    model.commit(end(2, 1, 0, Vec::new())).unwrap();
    expect(&model, &[8]);
}

#[test]
fn the_cuts_of_a_group_are_spread_over_its_tables_on_the_way_back() {
    let tables = [2, 4].map(|table| (TableId(table), ColumnId(0))).into();
    let order = Order::new(OrderId(9), vec![Group { tag: "site".into(), tables }]).unwrap();
    let [cuts, expected] = [[(2, 1), (2, 2), (2, 3), (3, 1)], [(2, 2), (4, 0), (4, 2), (3, 1)]];
    assert_eq!(
        cuts.map(|(table, quarters): (_, u64)| order.by_hash(order.at(TableId(table), quarters << 62))),
        expected.map(|(table, quarters)| Position::new(TableId(table), quarters << 62))
    );
}

#[test]
fn the_note_of_a_rise_is_pinned() {
    let catalog = &farm(PARTITION.level()).catalog;
    let Change::Attach(note) = catalog.note_rise(PARTITION, 3) else { panic!("it is no note") };
    let body = [catalog.sequence().0 as u8, 6];
    assert_eq!((note.id.0, &note.key[..], &note.body[..]), (32_791, &[81][..], &body[..]));
}
