//! Pins the bytes of everything that is stored or sent, and feeds the decoders rubbish.
//!
//! `formats.txt` has one line for each sample. A released line never changes; a new form adds one.

use std::fmt::Debug;

use bytes::Bytes;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;

use crate::balance::sizes::Size;
use crate::body::Body;
use crate::codec::{Codec, decode, encode};
use crate::command::{
    Chunk, ChunkId, Command, Condition, Meta, Object, Operation, Outcome, Proposal, Query, Refusal,
};
use crate::disk::extent::Extent;
use crate::disk::mark::Mark;
use crate::disk::record::{self, Head};
use crate::disk::replay::{Checkpoint, EntryHead};
use crate::disk::stamp::Stamp;
use crate::disk::{FileId, Position, sealed};
use crate::group::survey::Account;
use crate::layout::{GroupId, Layout, Slot};
use crate::peer::link;
use crate::peer::message::{
    Ask, Claim, Health, Introduction, Profile, Reply, Request, Run, RunId, ToGroup, Word,
};
use crate::raft::{Append, Ballot, Entry, LogId, ORIGIN, Vote, VoteRequest, VoteResponse};
use crate::roster::{Generation, Roster, Stored};
use crate::seating::{Change, Seating};
use crate::state::State;
use crate::state::gate::{GateStep, Ticket};
use crate::state::receipts::Receipt;
use crate::state::routes::{Edition, MapStep, Move, Part, Route, Verdict};

const VOTE: Vote = Vote { leader_id: Ballot { term: 3, node_id: Slot(2) }, committed: true };
const META: Meta = Meta { etag: 0x0102_0304, size: 2, modified: 1_800_000_000_000, edition: None };
const AT: Position = Position { file: FileId::Log(4), offset: 100 };
const HEALTH: Health =
    Health { level: 1, caught_up: true, draining: false, low_on_space: true, snapshot_open: false };

fn id(index: u64) -> LogId {
    LogId { leader_id: VOTE.leader_id, index }
}

fn body() -> Body {
    Body::new("hi".into())
}

fn commands() -> Vec<Command> {
    let put = |condition| Command::Put { key: "k".into(), condition, meta: META, parts: vec![ChunkId(9)] };
    let mut commands =
        Vec::from([Condition::Always, Condition::Absent, Condition::Present, Condition::Matches(5)].map(put));
    commands.extend([
        Command::Stage,
        Command::Delete { keys: vec!["x".into()] },
        Command::Abandon { before: ChunkId(2) },
        Command::Place { directory: "wal/1/".into(), candidates: vec![GroupId(2), GroupId(3)] },
    ]);
    commands
}

/// Pins what the commands do, as well as how a state is written.
fn state() -> State {
    let mut state = State::default();
    for (command, index) in commands().into_iter().zip(1..) {
        let body =
            if matches!(command, Command::Put { .. } | Command::Stage) { body() } else { Body::default() };
        state.apply(id(index), Some(&Proposal { command, body }), &mut Vec::new());
    }
    state
}

fn roster() -> Roster {
    let (layout, addresses) = Layout::parse("a:1,b:1,c:1").unwrap();
    let mut roster = Roster { store: Some(0xabcd), ..Roster::new(layout, addresses) };
    roster.members[1].generation = Generation(2);
    roster
}

fn operations() -> Vec<Operation> {
    let queries = [
        Query::Object { key: "k".into() },
        Query::List { prefix: "p".into(), after: "a".into(), limit: 7 },
        Query::Directory { directory: "d/".into() },
        Query::Groups,
        Query::Position,
    ];
    let writes = commands().into_iter().map(|command| Operation::Write(command.into()));
    writes
        .chain(queries.map(Operation::Read))
        .chain([Operation::Pause, Operation::Resume, Operation::Recall(6)])
        .collect()
}

fn requests() -> Vec<Request> {
    let entries = vec![
        Entry { log_id: id(2), proposal: None },
        Entry { log_id: id(3), proposal: Some(Proposal { command: Command::Stage, body: body() }) },
    ];
    let messages = [
        ToGroup::Survey,
        ToGroup::Confirm,
        ToGroup::Append(Append { vote: VOTE, previous: Some(id(1)), entries, committed: None }),
        ToGroup::Vote {
            request: VoteRequest { vote: VOTE, last: Some(id(1)), handed_over_by: None },
            trial: true,
        },
        ToGroup::Snapshot { vote: VOTE, state: state().into() },
        ToGroup::HandOver { from: VOTE, to: Slot(1), last: Some(id(1)) },
        ToGroup::Fetch { chunk: ChunkId(8), start: 1, end: 2 },
    ];
    let messages = messages.into_iter().chain(operations().into_iter().map(ToGroup::Execute));
    messages
        .map(|message| Request::Group(GroupId(1), message))
        .chain([Request::Greet(roster(), HEALTH)])
        .collect()
}

fn replies() -> Vec<Reply> {
    let outcomes = [
        Outcome::Done,
        Outcome::Missing,
        Outcome::ConditionFailed,
        Outcome::Expired,
        Outcome::Staged(ChunkId(8)),
        Outcome::Object(Object { meta: META, chunks: [Chunk { id: ChunkId(8), len: 2 }].into() }),
        Outcome::Keys(vec![("k".into(), META)]),
        Outcome::Placed(GroupId(2)),
        Outcome::Groups(vec![GroupId(2)]),
        Outcome::Position(6),
        Outcome::State(Box::default()),
    ];
    let refusals = [Refusal::NotLeader(Some(Slot(1))), Refusal::NoMajority, Refusal::Full, Refusal::Unknown];
    let others = [
        Reply::Declined,
        Reply::Done,
        Reply::Standing { vote: VOTE, last: id(1) },
        Reply::Matched(Some(id(1))),
        Reply::Conflict { id: id(2), hint: Some(vec![id(1)]) },
        Reply::Voted(VoteResponse { vote: VOTE, is_granted: true, last: Some(id(1)) }),
        Reply::Chunk(Some(body())),
    ];
    others.into_iter().chain(outcomes.map(Reply::Outcome)).chain(refusals.map(Reply::Refused)).collect()
}

fn entry_record() -> Vec<u8> {
    record::write(AT, &Head::Entry { previous: id(4), id: id(5), command: Some(Command::Stage) }, &body())
        .0
        .concat()
}

/// Encodes a value, and checks that it comes back.
fn round_trip<T: Codec + Debug>(value: &T) -> Vec<u8> {
    let bytes = encode(value);
    assert_eq!(format!("{:?}", decode::<T>(bytes.clone().into()).unwrap()), format!("{value:?}"));
    bytes
}

fn samples() -> Vec<(&'static str, Vec<u8>)> {
    let extents =
        [(ChunkId(1), Extent { at: Position::start_of(FileId::Pack(6)), len: 2 })].into_iter().collect();
    let mut samples = vec![
        ("roster", sealed::seal(1, &Stored(Slot(1), roster())).concat()),
        (
            "checkpoint",
            sealed::seal(1, &Checkpoint { vote: VOTE, replay_from: AT, state: state(), extents }).concat(),
        ),
        ("vote", record::write(AT, &Head::Vote(VOTE), &Body::default()).0.concat()),
        ("entry", entry_record()),
        ("preamble", link::PREAMBLE.into()),
        ("proof", link::proof("secret", (Slot(0), [1; 16]), (Slot(1), [2; 16]), true).into()),
        ("frame", link::frame(&(Generation(2), Reply::Done)).unwrap().concat()),
    ];
    samples.extend(requests().iter().map(|request| ("request", round_trip(request))));
    samples.extend(replies().iter().map(|reply| ("reply", round_trip(reply))));
    samples.extend(level_2_samples());
    samples.extend(stamped_samples());
    samples.extend(parting_samples());
    samples.extend(level_3_samples());
    samples.extend(run_samples());
    samples
}

fn stamped_samples() -> [(&'static str, Vec<u8>); 3] {
    let stamp = Stamp { store: 7, slot: Slot(1), group: GroupId(2) };
    let (head, body) = stamp.record();
    [
        ("stamp", record::write(Position::start_of(AT.file), &head, &body).0.concat()),
        ("checkpoint", sealed::seal(1, &Checkpoint::default().stamped(Some(stamp))).concat()),
        ("mark", Mark::default().sealed(Some(stamp))),
    ]
}

fn parting_samples() -> Vec<(&'static str, Vec<u8>)> {
    let word = Word {
        slot: Slot(1),
        ballot: ORIGIN.leader_id,
        last: LogId { index: 2, ..ORIGIN },
        members: 3,
        seating: 4,
    };
    let request = |ask| ("request", round_trip(&Request::Group(GroupId(1), ToGroup::Ask(ask))));
    [Ask::Keep(5, word), Ask::Vouch(word)].map(request).into()
}

fn run_samples() -> Vec<(&'static str, Vec<u8>)> {
    let run = Run { generation: Generation(1), number: 2, id: RunId(3) };
    let of = |claim| Box::new(Introduction { run, claim, known: vec![(Slot(1), run)], ticket: 5 });
    let stamp = Stamp { store: 7, slot: Slot(1), group: GroupId(2) };
    vec![
        ("request", round_trip(&Request::Group(GroupId(1), ToGroup::Meet(of(Claim::Succeeds(run)))))),
        ("reply", round_trip(&Reply::Met(of(Claim::NotYet)))),
        ("reply", round_trip(&Reply::Met(of(Claim::AsBefore)))),
        ("mark", Mark { floor: id(7), run: 9, ..Mark::default() }.sealed(Some(stamp))),
    ]
}

fn level_3_samples() -> Vec<(&'static str, Vec<u8>)> {
    let (part, edition) = (Part { directory: "a/b/".into(), slices: 6 }, Edition::new(1, 4).unwrap());
    let receipts = vec![Receipt { slices: 2, from: GroupId(2), before: edition }];
    let meta = Meta { size: 0, edition: Some(edition), ..META };
    let put = Command::Put { key: "a/b/k".into(), condition: Condition::Always, meta, parts: Vec::new() };
    let receive = GateStep::Receive(part.clone(), receipts.clone());
    let commands = [Command::Routed(4, put.into()), Command::Gate(Ticket { id: 5, step: 1 }, receive)];
    let mut samples = Vec::new();
    for command in &commands {
        let mut state = State::default();
        state.apply(id(1), Some(&command.clone().into()), &mut Vec::new());
        assert_eq!((command.level(), state.format()), (3, 3));
        samples.push(("state", round_trip(&state)));
    }
    let writes = commands.into_iter().map(|it| Operation::Write(it.into()));
    let request = |it| ("request", round_trip(&Request::Group(GroupId(1), ToGroup::Execute(it))));
    samples.extend(writes.chain([Operation::Read(Query::Receipts(part))]).map(request));
    samples.push(("reply", round_trip(&Reply::Outcome(Outcome::Receipts(receipts)))));
    samples
}

fn level_2_samples() -> Vec<(&'static str, Vec<u8>)> {
    let asks = [Ask::Account, Ask::Remains, Ask::Body(id(2))].map(ToGroup::Ask);
    let head = EntryHead { previous: id(1), id: id(2), command: Some(Command::Stage), len: 3 };
    let replies = [
        Reply::Account(Account { vote: VOTE, last: id(1), had: id(3), committed: id(2), forgetful: true }),
        Reply::Remains(Box::default(), vec![head]),
    ];
    let mark = Mark { applied: id(7), synced: AT, forgetful: true, ..Mark::default() };
    let mut samples = vec![("mark", mark.sealed(None))];
    samples.extend(asks.map(|ask| ("request", round_trip(&Request::Group(GroupId(1), ask)))));
    samples.extend(replies.iter().map(|reply| ("reply", round_trip(reply))));
    samples.extend(moving_samples());
    samples
}

/// What moves keys and seats.
fn moving_samples() -> Vec<(&'static str, Vec<u8>)> {
    let seating = Seating {
        version: 3,
        moved: [(GroupId(1), vec![Slot(0), Slot(4), Slot(2)])].into_iter().collect(),
        change: Some(Change { group: GroupId(1), from: Slot(1), to: Slot(4) }),
        leaving: vec![Slot(1)],
        earlier_starts: Vec::new(),
    };
    let (part, groups) = (Part { directory: "a/b/".into(), slices: 6 }, vec![GroupId(1), GroupId(2)]);
    let delete = Box::new(Command::Delete { keys: vec!["x".into()] });
    let mut commands =
        vec![Command::raise(2), Command::Routed(4, delete.clone()), Command::Seat(seating.clone())];
    commands.extend(
        [
            MapStep::Spread { directory: part.directory.clone(), candidates: groups.clone() },
            MapStep::Begin { part: part.clone(), to: Some(GroupId(3)) },
            MapStep::Forget { id: 5 },
            MapStep::Decide { id: 5, is_done: true },
        ]
        .map(Command::Map),
    );
    let steps = [
        GateStep::Hide(part.clone()),
        GateStep::Copy(delete),
        GateStep::Open,
        GateStep::Drop { part: part.clone(), fence: 7 },
        GateStep::Freeze(part.clone()),
    ];
    commands.extend(
        steps.into_iter().zip(1..).map(|(action, step)| Command::Gate(Ticket { id: 5, step }, action)),
    );
    let mut state = State::default();
    for (command, index) in commands.iter().zip(1..) {
        state.apply(id(index), Some(&command.clone().into()), &mut Vec::new());
    }
    let queries = [
        Query::Routed(4, Query::Position.into()),
        Query::Route { directory: "d/".into() },
        Query::Everywhere,
        Query::Page { part: part.clone(), after: "a".into() },
        Query::Seating,
    ];
    let operations =
        commands.into_iter().map(|it| Operation::Write(it.into())).chain(queries.map(Operation::Read));
    let messages = operations.map(ToGroup::Execute).chain([ToGroup::Ask(Ask::Sizes)]);
    let greeting = Request::GreetSeated(roster(), seating.clone(), HEALTH);
    let requests = messages.map(|message| Request::Group(GroupId(1), message)).chain([greeting]);

    let moving =
        |verdict| Outcome::Move(Move { id: 5, part: part.clone(), from: groups.clone(), to: None, verdict });
    let outcomes = [
        Outcome::Moved,
        Outcome::Route(Route { version: 4, groups: groups.clone() }),
        moving(Verdict::Open),
        moving(Verdict::Dropped),
        Outcome::Page(vec![("k".into(), Object { meta: META, chunks: [].into() })], Some("k".into())),
        Outcome::Seating(seating.clone()),
    ];
    let (held, caught_up) = (groups.clone(), vec![GroupId(2)]);
    let profile = Profile {
        zone: Some("z".into()),
        used: 1,
        free: 2,
        min_free: 3,
        seating: 4,
        held,
        caught_up,
        held_up: vec![GroupId(1)],
    };
    let size = Size { slices: [(1u8, 2u64)].into_iter().collect(), recent: 3 };
    let replies = outcomes.map(Reply::Outcome).into_iter().chain([
        Reply::Refused(Refusal::Moving),
        Reply::GreetedSeated((roster(), seating.clone()).into(), HEALTH, profile.into()),
        Reply::Sizes([("a/b/".to_owned(), size)].into_iter().collect()),
    ]);
    let slices = ["a/b/c", "a/b/c/d", "a/b/c/e"].map(|key| crate::state::routes::slice_of(key) as u8);
    let stored = Stored(Slot(1), Roster { level: 2, seating, ..roster() });
    let mut samples =
        vec![("roster", round_trip(&stored)), ("state", round_trip(&state)), ("slices", slices.into())];
    samples.extend(requests.map(|request| ("request", round_trip(&request))));
    samples.extend(replies.map(|reply| ("reply", round_trip(&reply))));
    samples
}

#[test]
fn bytes_are_as_released() {
    let lines: String =
        samples().iter().map(|(name, bytes)| format!("{name} {}\n", hex::encode(bytes))).collect();
    assert!(lines == include_str!("formats.txt"), "the formats are now:\n{lines}");
}

#[test]
fn any_flipped_bit_or_cut_spoils_a_record() {
    let record = entry_record();
    assert_eq!(record::read(AT, record.clone().into()).unwrap().unwrap().1, Some(body()));
    let is_spoiled =
        |at, bytes: Vec<u8>| record::read(at, bytes.into()).unwrap().is_none_or(|it| it.1.is_none());
    assert!(is_spoiled(AT.plus(1), record.clone()));
    for at in 0..record.len() {
        assert!(is_spoiled(AT, record[..at].to_vec()));
        for bit in 0..8 {
            let mut spoiled = record.clone();
            spoiled[at] ^= 1 << bit;
            assert!(is_spoiled(AT, spoiled), "bit {bit} of byte {at}");
        }
    }
}

#[test]
fn a_file_of_a_later_level_is_refused_by_name() {
    let (dir, mut bytes) = (tempfile::tempdir().unwrap(), encode(&(*b"WLST", crate::LEVEL + 1)));
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    std::fs::write(dir.path().join("roster"), bytes).unwrap();
    let error = sealed::load::<Roster>(&dir.path().join("roster"), |_| true).err().unwrap().to_string();
    assert!(error.contains(&format!("needs store level {}", crate::LEVEL + 1)), "{error}");
    assert!(Roster { level: crate::LEVEL + 1, ..roster() }.check_level().is_err());
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn mutated_bytes_never_panic_a_decoder(edits: Vec<(Index, u8)>, count in 1..4usize) {
        for (_, mut bytes) in samples() {
            for (at, byte) in edits.iter().take(count) {
                *at.get_mut(&mut bytes) = *byte;
            }
            let bytes = Bytes::from(bytes);
            _ = decode::<Request>(bytes.clone());
            _ = decode::<Reply>(bytes.clone());
            _ = Checkpoint::get(&mut bytes.slice(bytes.len().min(6)..));
            _ = record::read(AT, bytes);
        }
    }
}
