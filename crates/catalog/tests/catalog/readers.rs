//! Pins and query nodes.

use windlass_base::{DatabaseId, Incarnation, Level, ShardId, StreamId};
use windlass_catalog::records::QUERY_ROLE;
use windlass_catalog::{Change, LOWEST_LEVEL, NodeInfo, Pin, PinKind, Refusal};

use crate::model::Model;

const LEVEL: Level = QUERY_ROLE.level();
const A: Incarnation = Incarnation(1);
const B: Incarnation = Incarnation(2);
const Q: Incarnation = Incarnation(3);
const SHARD: ShardId = ShardId(1);

/// Two members, of which the first owns a shard.
fn cluster(level: Level) -> Model {
    let mut model = Model::new(level, &[("a", LEVEL), ("b", LEVEL)]);
    model.commit(Change::EnsureDatabase { name: "plant".into() }).unwrap();
    assert_eq!(model.catalog.shard(SHARD).unwrap().owner, Some(A));
    model
}

fn assign(model: &mut Model, owner: Incarnation) -> Result<(), Refusal> {
    let expected = model.catalog.shard(SHARD).unwrap().epoch;
    model.commit(Change::Assign { shard: SHARD, expected, owner, home: None })
}

fn join_to_query(model: &mut Model) -> Result<(), Refusal> {
    let node = NodeInfo { name: "q".into(), ..NodeInfo::default() };
    let join = Change::Join { node, follows: None, level: LEVEL, joined_at: 0, nonce: 99 };
    model.commit_as(None, vec![vec![join, Change::query_role("q")].into()]).remove(0)
}

fn from_outside(model: &mut Model, change: Change) -> Result<(), Refusal> {
    model.commit_as(None, vec![change.into()]).remove(0)
}

fn holders(model: &Model) -> Vec<(Option<Incarnation>, PinKind)> {
    model.catalog.pins().map(|pin| (pin.id.holder, pin.kind)).collect()
}

#[test]
fn their_bytes_are_pinned() {
    let bytes = |change| match change {
        Change::Attach(record) => (record.id.0, record.key.to_vec(), record.body.to_vec()),
        other => panic!("{other:?} is no setting"),
    };
    let on_shard = |kind| Pin {
        ancestors: vec![ShardId(7)],
        ..Pin::on(cluster(LEVEL).catalog.shard(SHARD).unwrap(), B, kind, 9)
    };
    assert_eq!(bytes(on_shard(PinKind::Follower).change()), (70, vec![1, 2, 1, 1, 9], vec![1, 1, 7]));
    assert_eq!(bytes(on_shard(PinKind::FormerOwner).change()), (70, vec![1, 2, 1, 1, 9], vec![2, 1, 7]));
    assert_eq!(bytes(Pin::for_copy(9, 4).change()), (70, vec![0, 0, 9], vec![3, 4, 0]));
    assert_eq!(bytes(Change::query_role("q")), (72, vec![b'q'], vec![]));
}

#[test]
fn a_move_leaves_its_owner_a_pin_that_ends_with_the_member() {
    let mut model = cluster(LEVEL);
    assign(&mut model, B).unwrap();
    assert_eq!(holders(&model), [(Some(A), PinKind::FormerOwner)]);
    model.commit(Change::Evict { member: A }).unwrap();
    assert_eq!(holders(&model), []);
    let late = Pin::on(model.catalog.shard(SHARD).unwrap(), A, PinKind::Follower, 1);
    assert_eq!(model.commit(late.change()), Err(Refusal::NotMember(A)));
}

#[test]
fn below_the_level_nothing_is_pinned_and_the_raise_pins_for_every_member() {
    let mut model = cluster(LOWEST_LEVEL);
    assign(&mut model, B).unwrap();
    assert!(matches!(from_outside(&mut model, Pin::for_copy(1, 0).change()), Err(Refusal::Gated(_))));
    assert!(matches!(join_to_query(&mut model), Err(Refusal::Gated(_))));
    assert_eq!((holders(&model), model.catalog.members().len()), (vec![], 2));
    model.commit(Change::Raise { level: LEVEL, despite_hold: true }).unwrap();
    assert_eq!(holders(&model), [A, B].map(|member| (Some(member), PinKind::FormerOwner)));
    assert!(model.catalog.pins().all(|pin| pin.keeps(SHARD)));
}

#[test]
fn a_copy_holds_back_what_relies_on_a_flush_and_cannot_be_renewed_once_it_has_ended() {
    let mut model = cluster(LEVEL);
    let generation = model.catalog.stream(StreamId(1)).unwrap().current().number;
    let trim = Change::RaiseFloor { stream: StreamId(1), generation, floor: 5 };
    let retire = Change::RetireDeletes { database: DatabaseId(1), through: model.catalog.sequence() };
    let topology = model.catalog.topology_sequence();
    from_outside(&mut model, Pin::for_copy(1, 0).change()).unwrap();
    from_outside(&mut model, Pin::for_copy(1, 1).change()).unwrap();
    assert_eq!(model.catalog.topology_sequence(), topology);
    for change in [trim.clone(), retire] {
        assert!(model.commit(change).unwrap_err().to_string().contains("a backup is being taken"));
    }
    model.commit(Pin::for_copy(1, 0).id.end()).unwrap();
    let refusal = from_outside(&mut model, Pin::for_copy(1, 2).change()).unwrap_err();
    assert!(refusal.to_string().contains("pin 1 has been ended"), "{refusal}");
    from_outside(&mut model, trim.clone()).unwrap_err();
    model.commit(trim).unwrap();
}

#[test]
fn a_query_node_gets_no_work_even_when_it_is_the_last_member() {
    let mut model = cluster(LEVEL);
    join_to_query(&mut model).unwrap();
    assert!(assign(&mut model, Q).unwrap_err().to_string().contains("query node"));
    let evictions = [A, B].map(|member| Change::Evict { member }).to_vec();
    model.commit_as(Some(Q), vec![evictions.into()]).remove(0).unwrap();
    assert_eq!(model.catalog.coordinator(), None);
    model
        .commit_as(Some(Q), vec![Change::EnsureDatabase { name: "new".into() }.into()])
        .remove(0)
        .unwrap_err();
    // The role is that of one run.
    model.join("q", LEVEL).unwrap();
    assert_eq!(model.catalog.coordinator(), Some(Q.next()));
}
