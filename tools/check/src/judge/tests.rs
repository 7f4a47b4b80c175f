//! Each rule can fail: a sound history is doctored in one way, and exactly one promise must break.

use super::Judge;
use super::restores::UNKNOWN_STATE;
use crate::event::Promise::*;
use crate::event::*;
use crate::keys::Table;

const SLOT: u32 = 7;
const CONSUMER: Consumer = Consumer { database: 0, lags: false };

struct Script {
    judge: Judge,
    now: Time,
}

fn status(code: u16) -> Answer {
    Answer::Status { code, retry_after: code > 500, bad_lines: Vec::new(), text: String::new() }
}

fn listing(bad_lines: &[usize]) -> Answer {
    Answer::Status { code: 400, retry_after: false, bad_lines: bad_lines.into(), text: String::new() }
}

fn line(id: LineId) -> Line {
    Line { id, slot: SLOT, new_column: false, bad: false }
}

fn bad(id: LineId) -> Line {
    Line { bad: true, ..line(id) }
}

fn shows(id: LineId) -> Outcome {
    Outcome::Rows(vec![Row(SLOT, Some(id), Some(id), Vec::new())])
}

fn nothing() -> Outcome {
    Outcome::Rows(Vec::new())
}

fn view(sequence: u64, digest: &str, committed_level: u64) -> View {
    let nodes = vec![Member { name: "node1".into(), version: String::new(), level: 20, incarnation: 2 }];
    View {
        sequence,
        digest: digest.into(),
        committed_level,
        lowered_at: None,
        coordinator: None,
        nodes,
        writers: Vec::new(),
    }
}

impl Script {
    fn event(&mut self, event: Event) -> &mut Self {
        self.now += 10;
        // Through JSON, as a replay would read it.
        let text = serde_json::to_string(&Entry { at: self.now, event }).unwrap();
        self.judge.observe(&serde_json::from_str(&text).unwrap());
        self
    }

    fn call(&self) -> Call {
        Call { node: 0, ready: true, scoped: false, start: self.now + 1 }
    }

    fn send_as(&mut self, request: RequestId, lines: &[Line], all_or_nothing: bool) -> &mut Self {
        self.event(Event::Sent {
            request,
            call: self.call(),
            database: 0,
            lines: lines.into(),
            all_or_nothing,
        })
    }

    fn send(&mut self, id: LineId) -> &mut Self {
        self.send_as(id, &[line(id)], false)
    }

    fn answer(&mut self, request: RequestId, answer: Answer) -> &mut Self {
        self.event(Event::Answered { request, answer })
    }

    fn write(&mut self, id: LineId, code: u16) -> &mut Self {
        self.send(id).answer(id, status(code))
    }

    fn read_from(&mut self, call: Call, outcome: Outcome) -> &mut Self {
        self.event(Event::Read { call, table: Table::of(0, SLOT), slots: 0..100, outcome })
    }

    fn read(&mut self, outcome: Outcome) -> &mut Self {
        self.read_from(self.call(), outcome)
    }

    /// An answer of the feed, with the lines of these IDs. It is the consumer's first if nothing has happened yet.
    fn feed(&mut self, ids: &[LineId], has_caught_up: bool) -> &mut Self {
        let rows = ids.iter().map(|&id| Row(SLOT, Some(id), Some(id), Vec::new())).collect();
        self.event(Event::Followed {
            consumer: CONSUMER,
            call: self.call(),
            is_first: self.now == 0,
            rows,
            has_caught_up,
        })
    }

    fn wait(&mut self, seconds: u64) -> &mut Self {
        self.now += seconds * 1_000_000;
        self
    }

    fn view(&mut self, node: usize, view: View) -> &mut Self {
        self.event(Event::Viewed { node, view })
    }
}

/// `script(_, false)` must be sound, and `script(_, true)` must break `promise` alone.
#[track_caller]
fn doctored(promise: Promise, script: impl Fn(&mut Script, bool) -> &mut Script) {
    for doctor in [false, true] {
        let mut history = Script { judge: Judge::new(true), now: 0 };
        script(&mut history, doctor);
        let findings = history.judge.findings();
        let broken: Vec<Promise> = findings.violations.keys().copied().collect();
        assert_eq!(broken, Vec::from_iter(doctor.then_some(promise)), "doctored: {doctor}\n{findings}");
    }
}

fn pick<T>(doctor: bool, sound: T, doctored: T) -> T {
    if doctor { doctored } else { sound }
}

#[test]
fn a_feed_skips_nothing_invents_nothing_and_keeps_the_order() {
    doctored(P9, |it, wrong| it.feed(&[], true).write(1, 204).feed(&[], wrong).feed(&[1, 1], true));
    doctored(P9, |it, wrong| it.feed(&[], true).write(1, if wrong { 503 } else { 504 }).feed(&[1], true));
    let both = |wrong| if wrong { [2, 1] } else { [1, 2] };
    doctored(P9, |it, wrong| it.feed(&[], true).write(1, 204).write(2, 204).feed(&both(wrong), true));
    doctored(P9, |it, wrong| it.feed(&[], true).send(1).send(2).feed(&both(wrong), true).read(shows(2)));
    doctored(Durable, |it, wrong| {
        it.feed(&[], true).send(1).feed(&[1], true).read(if wrong { nothing() } else { shows(1) })
    });
    doctored(P9, |it, wrong| {
        let gone = Event::FeedFailed { consumer: CONSUMER, code: 410, text: String::new() };
        it.feed(&[], true).wait(if wrong { 299 } else { 301 }).event(gone)
    });
    doctored(P9, |it, wrong| {
        let gone = Event::FeedFailed { consumer: CONSUMER, code: 410, text: String::new() };
        let shortened = Event::Shortage(Shortage::ShortenedThePast);
        it.feed(&[], true).wait(1).event(shortened).wait(1).feed(&[], wrong).event(gone)
    });
}

fn fault() -> Event {
    Event::Fault { what: "kill".into(), silenced: Vec::new() }
}

fn feed_failure(code: u16, text: &str) -> Event {
    Event::FeedFailed { consumer: CONSUMER, code, text: text.into() }
}

#[test]
fn a_feed_may_fail_for_an_object_only_by_its_name_and_while_it_is_spoiled() {
    let spoiled = || Event::Spoiled(vec!["wal/1".into()]);
    doctored(P9, |s, d| {
        s.feed(&[], true).event(spoiled()).event(feed_failure(500, pick(d, "wal/1", "wal/2")))
    });
    doctored(P9, |s, d| s.feed(&[], true).event(spoiled()).event(feed_failure(pick(d, 500, 410), "wal/1")));
    doctored(P9, |s, d| {
        s.feed(&[], true)
            .event(spoiled())
            .event(pick(d, fault(), Event::Calm))
            .event(feed_failure(500, "wal/1"))
    });
}

#[test]
fn only_a_full_store_that_shortens_the_past_may_end_a_young_cursor() {
    doctored(P9, |s, d| {
        s.feed(&[], true).event(Event::Shortage(Shortage::Begun)).event(feed_failure(410, ""));
        s.event(Event::Shortage(pick(d, Shortage::ShortenedThePast, Shortage::SparedThePast)))
    });
    doctored(P9, |s, d| {
        let cause = pick(d, Event::Shortage(Shortage::ShortenedThePast), Event::Lowering(Lowering::Done));
        s.feed(&[], true).wait(1).event(cause).wait(1).event(feed_failure(410, ""))
    });
}

#[test]
fn a_restore_to_a_time_amid_a_fault_must_be_of_that_time() {
    doctored(P8, |s, d| {
        let at = s.wait(10).event(Event::WrongClocks(!d)).event(fault()).wait(5).now;
        let missed = Chain { rows: 0, first_missing: 0, acknowledged: Some(at - 2_000_000), last_sent: None };
        s.event(Event::Rewound { at, chains: vec![missed] })
    });
}

#[test]
fn in_calm_a_restore_or_an_undelete_may_only_be_refused_and_only_for_a_cause() {
    /// After `cause`, which has ended, a request for a time amid it fails.
    fn fails(s: &mut Script, cause: [Event; 2], rewind: Rewind, code: u16) -> &mut Script {
        let [begin, end] = cause;
        let at = s.wait(10).event(begin).wait(1).now;
        let call = s.event(end).event(Event::Calm).wait(10).call();
        s.event(Event::RewindFailed { rewind, call, at, status: Some(code), text: UNKNOWN_STATE.into() })
    }
    let (kill, nothing) = (|| [fault(), Event::Calm], || [Event::Calm, Event::Calm]);
    doctored(P8, |s, d| fails(s, pick(d, kill(), nothing()), Rewind::Restore, 409));
    doctored(P8, |s, d| fails(s, kill(), Rewind::Restore, pick(d, 409, 503)));
    doctored(P8, |s, d| fails(s, kill(), Rewind::Restore, pick(d, 409, 400)));
    let lowering = || [Lowering::Ordered, Lowering::Done].map(Event::Lowering);
    doctored(P8, |s, d| fails(s, pick(d, kill(), lowering()), Rewind::Restore, 409));
    doctored(P8, |s, d| {
        fails(s, pick(d, [true, false].map(Event::FullDisks), kill()), Rewind::Undelete, 409)
    });
}

#[test]
fn an_acknowledged_point_must_be_there() {
    doctored(P1, |s, d| s.write(1, 204).read(pick(d, shows(1), nothing())));
    doctored(P1, |s, d| s.write(1, pick(d, 504, 204)).read(nothing()));
    doctored(P1, |s, d| s.send_as(1, &[line(1), bad(2)], !d).answer(1, listing(&[2])).read(nothing()));
}

#[test]
fn only_a_query_that_began_earlier_may_miss_a_point() {
    doctored(P1, |s, d| {
        let early = s.send(1).call();
        let late = s.answer(1, status(204)).call();
        s.read_from(pick(d, early, late), nothing())
    });
}

#[test]
fn a_point_must_be_where_it_was_written_and_only_once() {
    let row = |slot| Row(slot, Some(1), Some(1), Vec::new());
    doctored(P1, |s, d| s.write(1, 504).read(Outcome::Rows(vec![row(pick(d, SLOT, 8))])));
    doctored(P1, |s, d| s.write(1, 204).read(Outcome::Rows(vec![row(SLOT); pick(d, 1, 2)])));
    doctored(P1, |s, d| s.write(1, 504).read(shows(pick(d, 1, 99))));
    doctored(P1, |s, d| s.read(pick(d, nothing(), Outcome::Garbled("wrong series".into()))));
}

#[test]
fn equal_sequence_numbers_must_have_equal_digests() {
    doctored(P2, |s, d| s.view(0, view(5, "aa", 20)).view(1, view(pick(d, 6, 5), "bb", 20)));
}

#[test]
fn the_level_must_not_fall_unless_lowered_nor_pass_a_member() {
    doctored(P3, |s, d| s.view(0, view(5, "aa", pick(d, 20, 21))));
    doctored(P3, |s, d| s.view(0, view(5, "aa", 19)).view(0, view(6, "bb", pick(d, 20, 18))));
    doctored(P3, |s, d| s.view(0, view(6, "bb", 19)).view(1, view(5, "aa", pick(d, 18, 20))));
    let lowered = |at| View { lowered_at: Some(at), ..view(6, "bb", 18) };
    doctored(P3, |s, d| s.view(0, view(5, "aa", 19)).view(0, lowered(pick(d, 6, 5))));
}

#[test]
fn a_query_must_know_the_tables_and_columns_of_its_data() {
    let with = |id, columns: &[LineId]| Outcome::Rows(vec![Row(SLOT, Some(id), Some(id), columns.into())]);
    let wide = [Line { new_column: true, ..line(1) }];
    doctored(P4, |s, d| s.write(1, pick(d, 504, 204)).read(Outcome::Unknown("no such table".into())));
    doctored(P4, |s, d| s.send_as(1, &wide, false).read(with(1, pick(d, &[1], &[]))));
    doctored(P4, |s, d| {
        s.send_as(1, &wide, false).answer(1, status(204)).write(2, 204).read(with(2, pick(d, &[1], &[])))
    });
}

#[test]
fn a_failure_must_be_clean_and_in_time() {
    let worded = |retry_after, text: &str| Answer::Status {
        code: 503,
        retry_after,
        bad_lines: vec![],
        text: text.into(),
    };
    doctored(P5, |s, d| s.write(1, pick(d, 503, 500)));
    doctored(P5, |s, d| s.send(1).answer(1, worded(!d, "busy")));
    doctored(P5, |s, d| s.send(1).answer(1, worded(true, pick(d, "busy", "a partial write"))));
    doctored(P5, |s, d| s.send(1).wait(pick(d, 4, 6)).answer(1, status(504)));
    doctored(P5, |s, d| s.read(Outcome::Failed(status(pick(d, 503, 500)))));
    doctored(P5, |s, d| {
        let pause = Event::Fault { what: "pause".into(), silenced: vec![pick(d, 0, 1)] };
        s.send(1).event(pause).wait(90).event(Event::Calm).answer(1, status(504))
    });
}

#[test]
fn a_query_may_fail_for_good_only_by_naming_a_spoiled_object() {
    doctored(P5, |s, d| {
        let text = format!("the object {} is missing", pick(d, "wal/1", "wal/2"));
        let answer = Answer::Status { code: 500, retry_after: false, bad_lines: vec![], text };
        s.event(Event::Spoiled(vec!["wal/1".into()])).read(Outcome::Failed(answer))
    });
}

#[test]
fn the_later_write_must_win() {
    doctored(P6, |s, d| s.write(1, 204).write(2, 204).read(shows(pick(d, 2, 1))));
    doctored(P6, |s, d| s.write(1, pick(d, 504, 204)).write(2, 204).read(shows(2)).read(shows(1)));
    doctored(P6, |s, d| s.write(1, 204).write(2, 504).read(shows(pick(d, 1, 2))).read(shows(1)));
}

#[test]
fn either_of_two_racing_writes_may_win_but_for_good() {
    doctored(P6, |s, d| {
        s.send(1)
            .send(2)
            .answer(1, status(204))
            .answer(2, status(204))
            .read(shows(1))
            .read(shows(pick(d, 1, 2)))
    });
}

#[test]
fn a_resent_line_may_return_only_if_an_attempt_is_unaccounted_for() {
    doctored(P6, |s, d| {
        s.write(1, pick(d, 504, 503)).send_as(9, &[line(1)], false).answer(9, status(204));
        s.write(2, 204).read(shows(1))
    });
}

#[test]
fn what_was_shown_and_replaced_must_not_come_back() {
    for code in [204, 504] {
        doctored(Once, |s, d| {
            s.send(1).read(shows(1)).write(2, 204).answer(1, status(code)).read(shows(pick(d, 2, 1)))
        });
    }
    doctored(Once, |s, d| s.send(1).send(2).read(shows(1)).read(shows(2)).read(shows(pick(d, 2, 1))));
}

#[test]
fn only_the_client_may_repeat_a_write() {
    doctored(Once, |s, d| {
        s.send(1).read(shows(1)).write(2, 204).answer(1, status(204)).read(shows(pick(d, 2, 1)))
    });
    doctored(Once, |s, d| {
        s.write(1, 504).read(shows(1)).write(2, 204);
        s.send_as(9, &[line(pick(d, 1, 3))], false).read(shows(1))
    });
    doctored(P6, |s, d| {
        s.write(1, 503).send_as(9, &[line(1)], false).answer(9, status(204));
        s.write(2, 204).read(shows(pick(d, 2, 1)))
    });
}

#[test]
fn a_ready_node_must_not_fail_while_all_is_calm() {
    doctored(P7, |s, d| s.event(Event::Calm).write(1, pick(d, 204, 503)));
    doctored(P7, |s, d| {
        s.event(Event::Calm)
            .send(1)
            .event(pick(d, fault(), Event::Note("restart".into())))
            .answer(1, Answer::NotSent)
    });
    doctored(P7, |s, d| {
        let call = Call { ready: d, ..s.event(Event::Calm).call() };
        s.read_from(call, Outcome::Failed(status(503)))
    });
}

#[test]
fn a_400_must_list_the_bad_lines_and_leave_nothing_of_them() {
    let lines = [line(1), bad(2)];
    doctored(Status400, |s, d| s.send_as(1, &lines, false).answer(1, listing(pick(d, &[2], &[1, 2]))));
    doctored(Status400, |s, d| s.send_as(1, &lines, false).answer(1, pick(d, listing(&[2]), status(204))));
    doctored(Status400, |s, d| s.write(1, pick(d, 204, 400)));
    doctored(Status400, |s, d| s.send_as(1, &lines, false).answer(1, status(504)).read(shows(pick(d, 1, 2))));
    doctored(Status400, |s, d| s.send_as(1, &lines, d).answer(1, listing(&[2])).read(shows(1)));
    doctored(Status400, |s, d| s.event(Event::Ghosts { database: 0, ids: pick(d, vec![], vec![2]) }));
}

#[test]
fn a_503_must_leave_no_point() {
    doctored(Status503, |s, d| s.write(1, pick(d, 504, 503)).wait(100).read(shows(1)));
    doctored(Status503, |s, d| s.send(1).read(shows(1)).answer(1, status(pick(d, 504, 503))));
}

#[test]
fn a_line_must_be_whole() {
    let row = |b| Outcome::Rows(vec![Row(SLOT, Some(1), b, Vec::new())]);
    doctored(WholeLines, |s, d| s.write(1, 504).read(row(pick(d, Some(1), None))));
    doctored(WholeLines, |s, d| s.write(1, 504).write(2, 504).read(row(Some(pick(d, 1, 2)))));
}

#[test]
fn what_was_shown_must_stay() {
    doctored(Durable, |s, d| s.write(1, 504).read(pick(d, nothing(), shows(1))).read(nothing()));
}

#[test]
fn a_backup_must_hold_what_was_acknowledged_before_it_began() {
    let restored = |call, outcome| Event::Restored { call, table: Table::of(0, SLOT), outcome };
    doctored(Backup, |s, d| {
        let early = s.send(1).call();
        let late = s.answer(1, status(204)).call();
        s.event(restored(pick(d, early, late), nothing()))
    });
    doctored(Backup, |s, d| {
        let call = s.write(1, 204).write(2, 204).call();
        s.event(restored(call, shows(pick(d, 2, 1))))
    });
    doctored(Backup, |s, d| {
        let call = s.write(1, pick(d, 504, 503)).call();
        s.event(restored(call, shows(1))).read(nothing())
    });
}

#[test]
fn a_stall_excuses_no_late_answer() {
    let stall = || Event::Stalled { who: "the machine".into(), millis: 3000, seen: String::new() };
    doctored(P5, |s, d| s.send(1).wait(pick(d, 4, 6)).event(stall()).answer(1, status(503)));
}

#[test]
fn an_aggregate_must_follow_from_its_rows() {
    doctored(Derived, |s, d| {
        s.event(Event::Derived {
            database: 0,
            sql: "SELECT".into(),
            expected: 1.into(),
            actual: pick(d, 1, 2).into(),
        })
    });
}

#[test]
fn an_erased_table_must_match_its_model() {
    doctored(Erasure, |s, d| {
        let (expected, actual) = (serde_json::json!([]), serde_json::json!(pick(d, vec![], vec![1])));
        s.event(Event::Erased { erasure: "DropTable".into(), table: "t".into(), expected, actual })
    });
}
