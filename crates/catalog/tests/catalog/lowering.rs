//! What a lowering stops, and what it waits for.

use windlass_base::{Incarnation, Level, Sequence, StreamId};
use windlass_catalog::records::{DESCENT, PASSED_BODIES};
use windlass_catalog::wire::Wire;
use windlass_catalog::{
    Change, DescentReport, DescentStep, LOWEST_LEVEL, Left, Pin, PinKind, Refusal, Scope,
};

use crate::model::Model;

const HIGH: Level = PASSED_BODIES.level();
const BEGIN: DescentStep = DescentStep::Begin { to: LOWEST_LEVEL };
const A: Incarnation = Incarnation(1);
const B: Incarnation = Incarnation(2);
const STREAM: StreamId = StreamId(1);

/// Two members, and one shard, which is `A`'s.
fn cluster() -> Model {
    let mut model = Model::new(HIGH, &[("a", HIGH), ("b", HIGH)]);
    model.commit(Change::EnsureDatabase { name: "farm".into() }).unwrap();
    model
}

impl Model {
    fn since(&self) -> Sequence {
        self.catalog.descent().unwrap().since
    }

    fn report(&mut self, member: Incarnation, left: &[Left]) {
        let report = DescentReport { as_of: self.catalog.sequence(), left: left.into() };
        self.commit(DescentStep::Report { since: self.since(), member, report }).unwrap();
    }

    fn end_generation_at(&mut self, end: u64) {
        let (stream, generation) = (STREAM, self.catalog.stream(STREAM).unwrap().current().number);
        self.commit(Change::EndGeneration {
            stream,
            generation,
            end,
            sealed: false,
            writer: A,
            handoffs: Vec::new(),
        })
        .unwrap();
    }

    /// Begins a lowering that has nothing of the members or the stream to wait for.
    fn begin_idle(&mut self) {
        self.commit(BEGIN).unwrap();
        self.end_generation_at(0);
        [A, B].into_iter().for_each(|member| self.report(member, &[]));
    }

    #[track_caller]
    fn waits_for(&mut self, what: &str) {
        let refusal = self.commit(DescentStep::Finish { since: self.since() }).unwrap_err();
        assert_eq!(refusal.to_string(), format!("the level cannot fall to 67: {what}"));
    }

    #[track_caller]
    fn falls(&mut self) {
        self.commit(DescentStep::Finish { since: self.since() }).unwrap();
        assert!(
            self.catalog.committed_level() == LOWEST_LEVEL
                && self.catalog.descent().is_none()
                && self.catalog.held()
        );
        self.join("old", LOWEST_LEVEL).unwrap();
    }
}

#[test]
fn it_stops_the_newer_records_and_still_keeps_the_older_release_out() {
    let mut model = cluster();
    let pin = Pin::on(model.catalog.shards().next().unwrap(), B, PinKind::Follower, 1);
    model.commit(BEGIN).unwrap();
    assert_eq!((model.catalog.level(), model.catalog.committed_level()), (LOWEST_LEVEL, HIGH));
    assert!(model.commit(pin.change()).unwrap_err().to_string().contains("being lowered"));
    assert!(matches!(model.join("old", LOWEST_LEVEL), Err(Refusal::BinaryTooOld { .. })));
    for other in [
        Change::Raise { level: HIGH, despite_hold: true },
        Change::Descend(DescentStep::Begin { to: Level(77) }),
    ] {
        assert!(model.commit(other).unwrap_err().to_string().contains("--abandon"));
    }
    let before = model.catalog.clone();
    model.commit(BEGIN).unwrap();
    assert_eq!(model.catalog, before);
    model.commit(DescentStep::Abandon { since: model.since() }).unwrap();
    model.commit(pin.change()).unwrap();
}

#[test]
fn it_waits_for_every_member_and_for_the_floor() {
    let mut model = cluster();
    model.commit(BEGIN).unwrap();
    model.report(A, &[Left { what: "segments".into(), count: 2, bytes: 2_500_000 }]);
    model.waits_for("nodes that have not reported: 1; segments: 2 (3 MB); streams with rows to flush: 1");
    model.commit(Change::Evict { member: B }).unwrap();
    model.report(A, &[]);
    model.end_generation_at(5);
    for floor in [4, 5] {
        model.waits_for("streams with rows to flush: 1");
        model.commit(Change::RaiseFloor { stream: STREAM, generation: 2, floor }).unwrap();
    }
    model.falls();
}

#[test]
fn a_shard_that_moves_needs_a_report_of_its_new_owner() {
    let mut model = cluster();
    model.begin_idle();
    let shard = model.catalog.shards().next().unwrap().clone();
    model.commit(Change::Assign { shard: shard.id, expected: shard.epoch, owner: B, home: None }).unwrap();
    model.waits_for("shards that have not been reported on: 1");
    model.report(B, &[]);
    assert_eq!(model.catalog.pins().count(), 1);
    model.falls();
    assert_eq!(model.catalog.pins().count(), 0);
}

#[test]
fn a_backup_and_a_follower_end_in_their_own_time() {
    let mut model = cluster();
    let follower = Pin::on(model.catalog.shards().next().unwrap(), B, PinKind::Follower, 1);
    model.commit(vec![follower.change(), Pin::for_copy(2, 0).change()]).unwrap();
    model.begin_idle();
    model.commit(Pin::for_copy(2, 1).change()).unwrap();
    assert!([0, 1].iter().all(|&renewals| model.commit(Pin::for_copy(3, renewals).change()).is_err()));
    model.waits_for("backups that are being taken: 1; followers: 1");
    model.commit(vec![follower.id.end(), Pin::for_copy(2, 0).id.end()]).unwrap();
    model.falls();
}

#[test]
fn nothing_of_an_abandoned_lowering_counts_for_the_next() {
    let mut model = cluster();
    model.begin_idle();
    let since = model.since();
    model.commit(DescentStep::Abandon { since }).unwrap();
    model.commit(BEGIN).unwrap();
    let report =
        DescentStep::Report { since, member: A, report: DescentReport { as_of: since, left: Vec::new() } };
    for late in [report, DescentStep::Finish { since }, DescentStep::Abandon { since }] {
        assert!(matches!(model.commit(late), Err(Refusal::NotFound(_))));
    }
    model.waits_for("nodes that have not reported: 2; shards that have not been reported on: 1; streams with rows to flush: 1");
}

#[test]
fn the_steps_and_the_order_keep_their_bytes() {
    let (since, left) = (Sequence(5), vec![Left { what: "x".into(), count: 2, bytes: 3 }]);
    let report = DescentStep::Report { since, member: A, report: DescentReport { as_of: Sequence(6), left } };
    let steps = [BEGIN, report, DescentStep::Finish { since }, DescentStep::Abandon { since }];
    let bytes = steps.map(|step| Change::Descend(step).encode());
    assert_eq!(bytes, [&b"D\x01C"[..], b"D\x02\x05\x01\x06\x01\x01x\x02\x03", b"D\x03\x05", b"D\x04\x05"]);
    let mut model = cluster();
    model.commit(BEGIN).unwrap();
    assert_eq!(
        model.catalog.attachments().get(DESCENT, Scope::Cluster, &[]).unwrap(),
        &b"C\x05\x01\x01\x01"[..]
    );
}

#[test]
fn no_entry_hides_a_raise_from_its_header() {
    let mut model = Model::new(LOWEST_LEVEL, &[("a", HIGH)]);
    let since = model.catalog.sequence().next();
    let report =
        DescentStep::Report { since, member: A, report: DescentReport { as_of: since, left: Vec::new() } };
    let raise = Change::Raise { level: HIGH, despite_hold: true };
    let intents = vec![raise.into(), BEGIN.into(), report.into(), DescentStep::Finish { since }.into()];
    let refusal = model.commit_as(Some(A), intents).remove(3).unwrap_err();
    assert!(refusal.to_string().contains("only just changed"), "{refusal}");
    assert_eq!(model.catalog.committed_level(), HIGH);
}
