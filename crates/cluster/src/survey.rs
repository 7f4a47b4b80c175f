//! What the steward and shard owners say to each other: loads, the preparing of a move, and word of a surge.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};
use windlass_base::{DecodeError, Env, Level, Reader, ShardId, TableId, Writer};
use windlass_catalog::records::{SLEEP, WORKER_MEANS};
use windlass_catalog::wire::Wire;
use windlass_catalog::{Limits, Member, OrderId, Position};
use windlass_log::Log;
use windlass_peer::{Network, Service};
use windlass_shard::{Samples, ShardLoad, Shards};

use crate::Membership;
use crate::gauge::Gauge;
use crate::loads::{Load, Report};
use crate::strain::Running;

// Request 0 was for loads, in releases before 0.4.0. Request 10 was sent below level 84.
/// From the level of [`WORKER_MEANS`] on, the answer names those of the shards that have had rows meanwhile.
const FLUSH: u8 = 1;
/// Later releases may append to these two, to a report, and to
/// each shard's part of it.
const REPORT: u8 = 2;
const SURGE: u8 = 3;
/// Names shards whose heir the receiver is.
const STAND_BY: u8 = 20;
/// Asks how many databases the receiver can hold.
const CAPACITY: u8 = 21;
/// As `REPORT`, with the stolen time and the queue first. All from `CAPACITY` on need the level of [`WORKER_MEANS`].
const REPORT_OF_MEANS: u8 = 22;
/// Names shards that the receiver is about to get. It answers whether it follows them, once it has caught up or cannot.
const FOLLOW: u8 = 23;
/// As `REPORT_OF_MEANS`, with the time awake and the cores first. It needs the level of [`SLEEP`].
const REPORT_OF_SLEEP: u8 = 24;

/// No request is needed for correctness, so the steward goes on without an answer after this.
pub(crate) const PATIENCE: Duration = Duration::from_secs(2);
/// That for the flush of a heavy shard, and for the flush that spares a next owner most of its following.
pub(crate) const LONG_PATIENCE: Duration = Duration::from_secs(20);
/// A move whose flush or following takes longer is planned anew.
pub(crate) const MOVE_PATIENCE: Duration = Duration::from_secs(60);
/// The patience while a surge waits for the answer.
const SHORT_PATIENCE: Duration = Duration::from_millis(300);
/// The flushes of one batch of moves begin over this long at most.
const FLUSH_SPREAD: Duration = Duration::from_millis(400);
/// An owner tells of surges at most this often.
const BETWEEN_SURGES: Duration = Duration::from_millis(250);

/// An owner's side.
struct Answerer {
    shards: Shards,
    surges: Arc<Notify>,
    gauge: Arc<Gauge>,
    limits: Limits,
}

/// Returns what is notified when some owner tells of a surge.
pub(crate) fn serve(
    env: &Env,
    network: &dyn Network,
    shards: Shards,
    gauge: Arc<Gauge>,
    limits: Limits,
) -> Arc<Notify> {
    let surges = Arc::new(Notify::new());
    let answerer = Arc::new(Answerer { shards, surges: surges.clone(), gauge, limits });
    let handler = move |request: Bytes| {
        let answerer = answerer.clone();
        async move { answerer.answer(&request).await.unwrap_or_default().into() }
    };
    network.serve(env, Service::Placement, Arc::new(handler));
    surges
}

impl Answerer {
    async fn answer(&self, request: &[u8]) -> Result<Vec<u8>, DecodeError> {
        let mut reader = Reader::new(request);
        match reader.u8()? {
            FLUSH => {
                let shards = reader.list(Reader::varint)?;
                self.shards.flush(&shards, FLUSH_SPREAD).await;
                return Ok(self.shards.unflushed_among(&shards).encode());
            }
            FOLLOW => {
                let shards = reader.list(Reader::varint)?;
                if let Ok(follows) = timeout(MOVE_PATIENCE, self.shards.follow_until_level(&shards)).await {
                    return Ok(follows.encode());
                }
            }
            asked @ (REPORT | REPORT_OF_MEANS | REPORT_OF_SLEEP) => {
                let (floor, running) = (reader.varint()?, self.gauge.running());
                // Any shard of a full member may have to be split.
                let shards = self.loads(if running.is_full() { 0 } else { floor });
                let (pressure, loop_pressure) = reader.bool()?.then(|| self.gauge.pressures()).unzip();
                let encode = match asked {
                    REPORT => encode_report,
                    REPORT_OF_MEANS => encode_with_means,
                    _ => encode_with_sleep,
                };
                return Ok(encode(&Report {
                    pressure,
                    shards,
                    loop_pressure,
                    running: Some(running),
                    slot_millis: self.gauge.slot_millis(),
                    queued: self.gauge.queued(),
                }));
            }
            STAND_BY => self.shards.stand_by(&reader.list(Reader::varint)?),
            CAPACITY => return Ok((self.limits.databases_per_worker as u64).encode()),
            SURGE => self.surges.notify_one(),
            _ => return Err(DecodeError("unknown placement request")),
        }
        Ok(Vec::new())
    }

    fn loads(&self, sampled_above: u64) -> Vec<(ShardId, Load)> {
        let load = |it: ShardLoad| {
            let load = Load {
                points_per_second: it.points_per_second as u64,
                scans_per_second: it.scans_per_second as u64,
                stored_bytes: it.stored_bytes,
                samples: it.samples,
                inherits_from: it.inherits_from,
                profile: it.profile,
                series_per_second: it.series_per_second as u64,
            };
            (it.shard, load)
        };
        self.shards.loads_sampled_above(sampled_above as f64).into_iter().map(load).collect()
    }
}

/// Tells the steward whenever a shard's load has leapt, or this member has become full, so that it need not wait for its next round.
pub(crate) async fn tell_of_surges(node: Arc<Membership>, env: Env, log: Log, shards: Shards) {
    let tell = async || {
        if let Some(steward) = log.current().steward() {
            call(&*node.network, steward, vec![SURGE], SHORT_PATIENCE).await;
        }
    };
    let leaps = async {
        loop {
            shards.surge_above(|| node.policy(&env).surge_floor() as f64).await;
            tell().await;
            sleep(BETWEEN_SURGES).await;
        }
    };
    let fillings = async {
        loop {
            node.gauge.fills(shards.streams()).await;
            tell().await;
        }
    };
    futures::join!(leaps, fillings);
}

/// What a member says of its shards, with samples for those above `floor`. Only a `round` asks for its pressure.
pub(crate) async fn report(
    network: &dyn Network,
    level: Level,
    member: &Member,
    floor: u64,
    is_round: bool,
) -> Option<Report> {
    let (asked, decode): (_, fn(&[u8]) -> _) = match level {
        _ if level >= SLEEP.level() => (REPORT_OF_SLEEP, decode_with_sleep),
        _ if level >= WORKER_MEANS.level() => (REPORT_OF_MEANS, decode_with_means),
        _ => (REPORT, decode_report),
    };
    let mut request = vec![asked];
    (floor, is_round).put(&mut request);
    let answer = call(network, member, request, if is_round { PATIENCE } else { SHORT_PATIENCE }).await?;
    decode(&answer).ok()
}

/// Has a member flush, so that the next owner has little to replay. Returns the shards that it names as written meanwhile.
pub(crate) async fn flush(
    network: &dyn Network,
    member: &Member,
    shards: &[ShardId],
    patience: Duration,
) -> Option<Vec<ShardId>> {
    let answer = call(network, member, naming(FLUSH, shards), patience).await?;
    Some(Wire::decode(&answer).unwrap_or_default())
}

/// Has a member follow shards. Returns whether it has caught up, or else has declined.
pub(crate) async fn follow(network: &dyn Network, member: &Member, shards: &[ShardId]) -> Option<bool> {
    bool::decode(&call(network, member, naming(FOLLOW, shards), MOVE_PATIENCE).await?).ok()
}

/// Has a member follow some shards for a while.
pub(crate) async fn stand_by(network: &dyn Network, heir: &Member, shards: &[ShardId]) {
    call(network, heir, naming(STAND_BY, shards), PATIENCE).await;
}

/// How many databases a member can hold.
pub(crate) async fn capacity(network: &dyn Network, member: &Member) -> Option<usize> {
    u64::decode(&call(network, member, vec![CAPACITY], PATIENCE).await?).ok()?.try_into().ok()
}

fn naming(asked: u8, shards: &[ShardId]) -> Vec<u8> {
    let mut request = vec![asked];
    request.put_list(shards, |out, shard| out.put_varint(*shard));
    request
}

async fn call(network: &dyn Network, member: &Member, request: Vec<u8>, patience: Duration) -> Option<Bytes> {
    let address = member.peer_address.as_str().into();
    timeout(patience, network.call(&address, Service::Placement, request.into())).await.ok()?.ok()
}

fn put_position(out: &mut Vec<u8>, at: Position) {
    out.put_varint(u64::from(at.order.0) << u32::BITS | u64::from(at.table.0));
    out.put_u64(at.hash);
}

fn take_position(reader: &mut Reader<'_>) -> Result<Position, DecodeError> {
    let high: u64 = reader.varint()?;
    Ok(Position {
        order: OrderId((high >> u32::BITS) as u32),
        table: TableId(high as u32),
        hash: reader.u64()?,
    })
}

fn encode_report(report: &Report) -> Vec<u8> {
    let mut out = report.pressure.encode();
    out.put_list(&report.shards, |out, (shard, load)| {
        let mut part = shard.encode();
        for number in [load.points_per_second, load.scans_per_second, load.stored_bytes] {
            part.put_varint(number);
        }
        part.put_list(load.samples.positions().iter().copied(), put_position);
        load.inherits_from.put(&mut part);
        if load.profile.is_some() || load.series_per_second > 0 {
            load.profile.put(&mut part);
        }
        if load.series_per_second > 0 {
            part.put_varint(load.series_per_second);
        }
        out.put_bytes(&part);
    });
    if report.loop_pressure.is_some() || report.running.is_some() {
        report.loop_pressure.put(&mut out);
    }
    if report.running.is_some() {
        report.running.map(|it| (it.tasks, it.event_loop)).put(&mut out);
        report.slot_millis.inspect(|&millis| out.put_varint(millis));
    }
    out
}

fn encode_with_means(report: &Report) -> Vec<u8> {
    [(report.running.map_or(0, |it| it.stolen), report.queued).encode(), encode_report(report)].concat()
}

fn encode_with_sleep(report: &Report) -> Vec<u8> {
    [report.running.map_or((0, 0), |it| (it.awake, it.cores)).encode(), encode_with_means(report)].concat()
}

fn decode_with_sleep(bytes: &[u8]) -> Result<Report, DecodeError> {
    let reader = &mut Reader::new(bytes);
    let (awake, cores): (u32, u32) = Wire::take(reader)?;
    let report = decode_with_means(reader.rest())?;
    let running = report.running.map(|it| Running { awake: awake.into(), cores: cores.into(), ..it });
    Ok(Report { running, ..report })
}

fn decode_with_means(bytes: &[u8]) -> Result<Report, DecodeError> {
    let reader = &mut Reader::new(bytes);
    let (stolen, queued): (u32, u32) = Wire::take(reader)?;
    let report = decode_report(reader.rest())?;
    let running = report.running.map(|it| Running { stolen: stolen.into(), ..it });
    Ok(Report { running, queued: queued.into(), ..report })
}

fn decode_report(bytes: &[u8]) -> Result<Report, DecodeError> {
    let reader = &mut Reader::new(bytes);
    let pressure = Wire::take(reader)?;
    let shards = reader.list(|reader| {
        let part = &mut Reader::new(reader.bytes()?);
        let shard = part.varint()?;
        let load = Load {
            points_per_second: part.varint::<u32>()?.into(),
            scans_per_second: part.varint::<u32>()?.into(),
            stored_bytes: part.varint()?,
            samples: Samples::new(part.list(take_position)?),
            inherits_from: Wire::take(part)?,
            profile: Wire::take(part).unwrap_or_default(),
            series_per_second: part.varint::<u32>().map_or(0, u64::from),
        };
        Ok((shard, load))
    })?;
    let loop_pressure = Wire::take(reader).unwrap_or_default();
    let running: Option<(u64, u64)> = Wire::take(reader).unwrap_or_default();
    Ok(Report {
        pressure,
        shards,
        loop_pressure,
        running: running.map(|(tasks, event_loop)| Running { tasks, event_loop, ..Running::default() }),
        slot_millis: reader.varint::<u32>().ok().map(u64::from),
        queued: 0,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const AT: Position = Position::new(TableId(5), 6);

    #[test]
    fn the_naming_of_shards_is_pinned() {
        let shards = vec![ShardId(2), ShardId(300)];
        for (asked, number) in [(FLUSH, 1), (STAND_BY, 20), (FOLLOW, 23)] {
            assert_eq!(naming(asked, &shards), [number, 2, 2, 172, 2]);
        }
        assert_eq!((shards.encode(), true.encode()), (vec![2, 2, 172, 2], vec![1]));
    }

    #[test]
    fn a_report_is_pinned_and_may_grow() {
        let load = Load {
            points_per_second: 4,
            scans_per_second: 7,
            stored_bytes: 9,
            samples: Samples::new(vec![AT]),
            inherits_from: Some(vec![ShardId(2)]),
            profile: None,
            series_per_second: 0,
        };
        let report = Report { pressure: Some(99), shards: vec![(ShardId(3), load)], ..Report::default() };
        let mut bytes = encode_report(&report);
        assert_eq!(bytes, [1, 99, 1, 17, 3, 4, 7, 9, 1, 5, 6, 0, 0, 0, 0, 0, 0, 0, 1, 1, 2]);
        let longer = Report { loop_pressure: Some(5), ..report.clone() };
        assert_eq!(encode_report(&longer), [&bytes[..], &[1, 5]].concat());
        assert_eq!(decode_report(&encode_report(&longer)), Ok(longer));
        let running = Report {
            running: Some(Running { tasks: 8, event_loop: 3, ..Running::default() }),
            ..report.clone()
        };
        assert_eq!(encode_report(&running), [&bytes[..], &[0, 1, 8, 3]].concat());
        let logging = Report { slot_millis: Some(40), ..running.clone() };
        assert_eq!(decode_report(&encode_report(&running)), Ok(running));
        assert_eq!(encode_report(&logging), [&bytes[..], &[0, 1, 8, 3, 40]].concat());
        let starved = logging.running.map(|it| Running { stolen: 7, ..it });
        let starved = Report { running: starved, queued: 9, ..logging.clone() };
        assert_eq!(encode_report(&starved), encode_report(&logging), "as 0.9.0 reads it");
        assert_eq!(encode_with_means(&starved), [&[7, 9], &encode_report(&logging)[..]].concat());
        let sleepless = starved.running.map(|it| Running { awake: 90, cores: 50, ..it });
        let sleepless = Report { running: sleepless, ..starved.clone() };
        let with_sleep = encode_with_sleep(&sleepless);
        assert_eq!(with_sleep, [&[90, 50], &encode_with_means(&starved)[..]].concat());
        for (at, byte) in (0..with_sleep.len()).flat_map(|at| (0..=u8::MAX).map(move |byte| (at, byte))) {
            let changed = decode_with_sleep(&[&with_sleep[..at], &[byte], &with_sleep[at + 1..]].concat());
            assert!(byte != with_sleep[at] || changed.as_ref() == Ok(&sleepless));
        }
        assert_eq!(decode_with_means(&encode_with_means(&starved)), Ok(starved));
        assert_eq!(decode_report(&encode_report(&logging)), Ok(logging));
        let mut growing = report.clone();
        growing.shards[0].1.series_per_second = 6;
        assert_eq!(encode_report(&growing), [&[1, 99, 1, 19], &bytes[4..], &[0, 6]].concat());
        assert_eq!(decode_report(&encode_report(&growing)), Ok(growing));
        bytes[3] += 1;
        bytes.extend([0xff, 0xff]);
        assert_eq!(decode_report(&bytes), Ok(report));
    }
}
