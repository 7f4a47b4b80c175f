//! Timing, in CPU time where the work may spread over threads.

use std::time::Duration;

use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use tokio::time::Instant;
use windlass_batch::{Rows, Value};
use windlass_load::data;
use windlass_scan::Scan;
use windlass_segment::Effort;

use crate::shard::Shard;

const TIME_PER_SCAN_KIND: Duration = Duration::from_millis(500);

fn cpu() -> Duration {
    let usage = getrusage(UsageWho::RUSAGE_SELF).expect("a process may ask about itself");
    Duration::from_micros((usage.user_time() + usage.system_time()).num_microseconds() as u64)
}

/// A generated value as the parser would hand it over.
pub fn written(value: data::Value) -> Value<'static> {
    match value {
        data::Value::Decimal { digits, decimals } => {
            Value::Decimal { mantissa: digits as i32, scale: decimals }
        }
        data::Value::Float(float) => Value::Float(float),
        data::Value::Integer(integer) => Value::Integer(integer),
        data::Value::Boolean(boolean) => Value::Boolean(boolean),
        data::Value::Text(text) => Value::String(text),
    }
}

/// What the write side has cost.
#[derive(Default)]
pub struct Ledger {
    points: u64,
    append: Duration,
    flush: Duration,
    compact: Duration,
    flushed_bytes: u64,
    rewritten_bytes: u64,
}

impl Ledger {
    pub fn write(&mut self, shard: &mut Shard, rows: Rows) {
        self.points += rows.iter().map(|row| row.points() as u64).sum::<u64>();
        let start = Instant::now();
        shard.write(rows);
        self.append += start.elapsed();
    }

    pub async fn flush(&mut self, shard: &mut Shard) {
        let (start, before) = (cpu(), shard.bytes());
        shard.flush().await;
        self.flush += cpu() - start;
        self.flushed_bytes += shard.bytes() - before;
    }

    pub async fn compact(&mut self, shard: &mut Shard, effort: Effort) {
        let start = cpu();
        while let Some(plan) = shard.plan(effort) {
            self.rewritten_bytes +=
                plan.inputs.iter().map(|&input| shard.segments[input].summary.bytes).sum::<u64>();
            shard.merge(&plan).await.expect("segments in memory can be read");
        }
        self.compact += cpu() - start;
    }

    pub fn report(&self, state: &str, shards: &[Shard]) {
        let nanos = |time: Duration| time.as_nanos() as f64 / self.points as f64;
        let segments = || shards.iter().flat_map(|shard| &shard.segments);
        let (bytes, points) =
            segments().fold((0, 0), |sum, each| (sum.0 + each.summary.bytes, sum.1 + each.summary.points));
        println!(
            "{state}: {} M points, {} segments, {:.3} bytes a point, {:.2} rewrites; ns a point: append {:.1}, flush {:.1}, compaction {:.1}",
            self.points / 1_000_000,
            segments().count(),
            bytes as f64 / points as f64,
            self.rewritten_bytes as f64 / self.flushed_bytes as f64,
            nanos(self.append),
            nanos(self.flush),
            nanos(self.compact),
        );
    }
}

/// Runs the scans that `next` makes for a while, and returns the mean CPU seconds of one.
pub async fn scans<'a>(name: &str, mut next: impl FnMut() -> (&'a Shard, Scan)) -> f64 {
    if std::env::args()
        .any(|argument| argument.strip_prefix("--scans=").is_some_and(|part| !name.contains(part)))
    {
        return 0.0;
    }
    let (mut times, mut rows, mut start) = (Vec::new(), 0, Duration::ZERO);
    // The first pass fills the index cache.
    for _ in 0..2 {
        let began = Instant::now();
        (times, rows, start) = (Vec::new(), 0, cpu());
        while began.elapsed() < TIME_PER_SCAN_KIND {
            let ((shard, scan), sent) = (next(), Instant::now());
            let mut execution =
                shard.engine.scan(scan, 0..=u64::MAX, shard.segments.clone(), shard.snapshots());
            while let Some(frame) = execution.next().await.expect("segments in memory can be read") {
                rows += frame.len();
            }
            times.push(sent.elapsed());
        }
    }
    let mean_cpu = (cpu() - start) / times.len() as u32;
    times.sort();
    let (median, slow) = (times[times.len() / 2], times[times.len() * 99 / 100]);
    println!(
        "  {name:<28} p50 {median:>9.1?}  p99 {slow:>9.1?}  CPU {mean_cpu:>9.1?}  {:>6} rows",
        rows / times.len()
    );
    mean_cpu.as_secs_f64()
}
