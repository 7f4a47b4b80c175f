//! Keeping the whole process under its memory limit.
//!
//! Every large buffer is charged to some budget, but budgets count live bytes and the kernel counts pages.
//! The allocator keeps freed pages for seconds, which in a flood can be more than everything live. This is
//! the one place that looks at what the kernel sees.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::Instant;
use windlass_door::Door;
use windlass_quota::{Thrift, allow_huge_pages, release_freed};

use crate::process::resident_bytes;

const CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// Used above half of the limit, from where a flood can reach it within one slow check.
const URGENT_INTERVAL: Duration = Duration::from_millis(20);
/// What a burst can add in freed pages before the next check, whatever the size of the node.
const BURST_BYTES: usize = 256 << 20;
/// How long the allocator stays thrifty after the limit was last near.
const THRIFTY_FOR: Duration = Duration::from_secs(10);
/// Huge pages make memory cheaper to take, but in a virtual machine the first touch of one can stop the event loop for
/// 10 ms. So they are used only for a while after memory has grown by this many bytes a second, which a bulk load does,
/// and not while a small database or a stream of queries is served beside that load.
const FAST_GROWTH: f64 = 100e6;
const HUGE_PAGES_FOR: Duration = Duration::from_secs(3);
/// So many queries in one to two seconds are a stream of them.
const MANY_QUERIES: u32 = 10;

/// Near the limit, has freed pages returned at once. If seven eighths are still resident, also withholds all
/// memory for requests but that for two bodies: load is shed, yet some request can always get in.
pub(crate) async fn enforce(door: Arc<Door>, limit: usize) {
    let (env, requests, spared) = (&door.env, &door.bodies.budget, 2 * door.bodies.max_bytes);
    let near = limit.saturating_sub(BURST_BYTES.max(limit / 4));
    let mut thrift: Option<(Thrift, Instant)> = None;
    let (mut last, mut huge_until, mut has_huge) = ((Instant::now(), usize::MAX), Instant::now(), None);
    loop {
        let mut used = resident_bytes() as usize;
        if used >= near {
            thrift.get_or_insert_with(|| (Thrift::begin(), Instant::now())).1 = Instant::now();
        }
        thrift.take_if(|(_, last_near)| last_near.elapsed() > THRIFTY_FOR);
        let (then, before) = std::mem::replace(&mut last, (Instant::now(), used));
        if used.saturating_sub(before) as f64 > FAST_GROWTH * then.elapsed().as_secs_f64() {
            huge_until = Instant::now() + HUGE_PAGES_FOR;
        }
        let is_waited_for = || env.is_giving_way() || door.traffic.latest_queries() >= MANY_QUERIES;
        let wants_huge = thrift.is_none() && Instant::now() < huge_until && !is_waited_for();
        if has_huge.replace(wants_huge) != Some(wants_huge) {
            allow_huge_pages(wants_huge);
        }
        if used >= limit / 4 * 3 {
            release_freed();
            used = resident_bytes() as usize;
        }
        let _withheld =
            (used >= limit / 8 * 7).then(|| requests.reserve_anyway(requests.limit().saturating_sub(spared)));
        env.doze(if used >= limit / 2 { URGENT_INTERVAL } else { CHECK_INTERVAL }).await;
    }
}
