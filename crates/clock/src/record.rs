//! The object in which the cluster keeps its time.

use std::time::Duration;

use windlass_base::{ClusterId, DecodeError, Level, Reader, Seal, Uptime, Writer};
use windlass_blob::Object;

use crate::sources::{NEAR, TOLERANCE, distance};

pub(super) const KEY: &str = "cluster/time";
/// Those that recorded longest ago give way. A machine that is still in use enters itself again.
const MAX_MACHINES: usize = 512;

/// Releases before 0.7.0 read only the time, and leave the rest out when they put it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Record {
    /// It has certainly passed, unless a clock was wrong by as much as `unconfirmed`.
    pub time: i64,
    /// How much of it rests only on jumps of the wall clocks.
    pub unconfirmed: i64,
    /// The wall clocks are far ahead of it, and its author knows that the cluster did not stand still for so long. It comes
    /// last, where releases before 0.8.1 pass over it.
    pub is_no_stop: bool,
    /// What the uptime of each machine was, or would have been, at `time`. The last to record comes first.
    pub uptimes: Vec<Uptime>,
}

impl Record {
    /// The time by which rows may be destroyed.
    pub fn confirmed(&self) -> i64 {
        self.time.saturating_sub(self.unconfirmed)
    }

    /// How old it is, if this machine has entered itself since it started. Another's count may be a little ahead.
    pub fn age(&self, now: Option<Uptime>) -> Option<Duration> {
        let (now, then) = (now?.elapsed, self.uptime_of(now?.boot)?);
        (then <= now + TOLERANCE).then(|| now.saturating_sub(then))
    }

    /// Whether `newer` has a machine that this lacks, or by whose uptime this would give another time.
    pub fn lacks_machine_of(&self, newer: &Self) -> bool {
        let start = |time: i64, elapsed: Duration| time.saturating_sub(elapsed.as_nanos() as i64);
        newer.uptimes.iter().any(|it| {
            self.uptime_of(it.boot)
                .is_none_or(|then| distance(start(self.time, then), start(newer.time, it.elapsed)) > NEAR)
        })
    }

    /// Takes over the other machines of the record that this replaces, unless the count has jumped since: their uptimes
    /// would then undo that jump, or repeat it.
    pub fn after(mut self, old: Option<&Self>) -> Self {
        let Some(old) = old.filter(|old| old.unconfirmed == self.unconfirmed && old.time <= self.time) else {
            return self;
        };
        let later = |it: &Uptime| Uptime { elapsed: it.elapsed + distance(old.time, self.time), ..*it };
        let others = old.uptimes.iter().filter(|it| self.uptime_of(it.boot).is_none());
        let others: Vec<_> = others.map(later).collect();
        self.uptimes.extend(others);
        self.uptimes.truncate(MAX_MACHINES);
        self
    }

    fn uptime_of(&self, boot: u64) -> Option<Duration> {
        self.uptimes.iter().find(|it| it.boot == boot).map(|it| it.elapsed)
    }
}

/// A binary that does not know the record never opens it, so it needs no level.
pub(super) fn seal(cluster: ClusterId) -> Seal {
    Seal { magic: *b"WLTM", level: Level(0), cluster }
}

/// The nonce makes each put differ from the last, as a compare-and-set needs.
pub(super) fn encode(seal: Seal, record: Option<&Record>, nonce: u64) -> Vec<u8> {
    seal.wrap(|body| {
        body.put_option(record.map(|it| it.time), Writer::put_i64);
        body.put_u64(nonce);
        if let Some(record) =
            record.filter(|it| it.unconfirmed != 0 || it.is_no_stop || !it.uptimes.is_empty())
        {
            body.put_i64(record.unconfirmed);
            // Each is marked as present, and the list ends at a mark that is not.
            for uptime in record.uptimes.iter().map(Some).chain([None]) {
                body.put_option(uptime, |body, uptime| {
                    body.put_u64(uptime.boot);
                    body.put_u64(uptime.elapsed.as_nanos() as u64);
                });
            }
            body.extend(record.is_no_stop.then_some(1));
        }
    })
}

/// A damaged record counts as none, and is overwritten.
pub(super) fn decode(seal: Seal, object: Option<&Object>) -> Option<Record> {
    let (_, body) = seal.open(&object?.body).ok()?;
    let mut body = Reader::new(body);
    let (time, _nonce) = (body.option(Reader::i64).ok()??, body.u64().ok()?);
    let unconfirmed = if body.is_empty() { 0 } else { body.i64().ok()? };
    let uptime = |body: &mut Reader<'_>| {
        Ok::<_, DecodeError>(Uptime { boot: body.u64()?, elapsed: Duration::from_nanos(body.u64()?) })
    };
    let uptimes = std::iter::from_fn(|| body.option(uptime).ok()?).collect();
    Some(Record { time, unconfirmed, is_no_stop: body.rest().first() == Some(&1), uptimes })
}

#[cfg(test)]
mod tests {
    use windlass_blob::Version;

    use super::*;

    #[test]
    fn the_record_is_pinned() {
        let plain = Record { time: 258, unconfirmed: 0, is_no_stop: false, uptimes: Vec::new() };
        let uptimes = [5, 9].map(|boot| Uptime { boot, elapsed: Duration::from_nanos(6) }).to_vec();
        let machine = |boot| [1, boot, 0, 0, 0, 0, 0, 0, 0, 6, 0, 0, 0, 0, 0, 0, 0];
        let more = [[4, 0, 0, 0, 0, 0, 0, 0].as_slice(), &machine(5), &machine(9), &[0]];
        for (record, rest) in
            [(Record { unconfirmed: 4, uptimes, ..plain }, more.concat()), (plain, Vec::new())]
        {
            let bytes = encode(seal(ClusterId(7)), Some(&record), 3);
            assert_eq!(bytes[..7], *b"WLTM\0\0\x07");
            assert_eq!(bytes[26..43], [1, 2, 1, 0, 0, 0, 0, 0, 0, 3, 0, 0, 0, 0, 0, 0, 0]);
            assert_eq!(bytes[43..], rest);
            let object = Object { body: bytes.into(), version: Version("".into()), modified: 0 };
            assert_eq!([7, 8].map(|id| decode(seal(ClusterId(id)), Some(&object))), [Some(record), None]);
        }
    }

    const SECOND: i64 = 1_000_000_000;

    fn up(boot: u64, seconds: u64) -> Uptime {
        Uptime { boot, elapsed: Duration::from_secs(seconds) }
    }

    fn made(second: i64, by: Option<Uptime>) -> Record {
        Record { time: second * SECOND, unconfirmed: 0, is_no_stop: false, uptimes: by.into_iter().collect() }
    }

    #[test]
    fn every_machine_that_has_kept_running_knows_the_age() {
        let second = made(30, Some(up(2, 7))).after(Some(&made(0, Some(up(1, 500)))));
        let last = made(100, None).after(Some(&second));
        let ages =
            [up(1, 1000), up(2, 477), up(3, 1000), up(1, 598), up(1, 5)].map(|now| last.age(Some(now)));
        assert_eq!(ages.map(|age| age.map(|it| it.as_secs())), [Some(400), Some(400), None, Some(0), None]);
        let are_lacked =
            [up(1, 601), up(1, 700), up(3, 600)].map(|it| last.lacks_machine_of(&made(101, Some(it))));
        assert_eq!(are_lacked, [false, true, true]);
    }

    #[test]
    fn a_jump_voids_the_uptimes_of_other_machines() {
        let old = made(1000, Some(up(1, 500)));
        for new in
            [made(0, Some(up(2, 7))), Record { unconfirmed: 900 * SECOND, ..made(1900, Some(up(2, 7))) }]
        {
            assert_eq!(new.after(Some(&old)).uptimes, [up(2, 7)]);
        }
    }
}
