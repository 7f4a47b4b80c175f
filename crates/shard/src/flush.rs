//! Turning a memtable into segments, so that its memory and its WAL can go.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, timeout};
use windlass_base::Task;

use crate::error::Fenced;
use crate::manifest::{Manifest, Unflushed};
use crate::owner::Owner;
use crate::takeover::Legacy;
use crate::tenure::{Phase, Tenure};

/// About how soon after a takeover the earlier tenures are flushed, which frees their WALs.
const AFTER_TAKEOVER: Duration = Duration::from_secs(10);

/// Flushes a serving tenure whenever it has had writes for long enough. An idle one sleeps here.
pub(crate) async fn run(owner: Arc<Owner>, tenure: Arc<Tenure>, legacy: Legacy) -> Result<(), Fenced> {
    let interval = owner.config.flush_interval;
    if legacy != Legacy::Nothing {
        let delay = owner.env.jitter(AFTER_TAKEOVER.min(interval));
        let urged = timeout(delay, tenure.urged.notified()).await.is_ok();
        // A shard that takes writes flushes in its own time. Doing so now as well would cost it a thin
        // segment at every planned move, for its queries to open and its compactions to merge.
        let is_written = tenure.contents.lock().meter.points_per_second(Instant::now()) > 0.0;
        if urged || legacy == Legacy::Large || !is_written || tenure.live_bytes() == 0 {
            flush(&owner, &tenure).await?;
        }
    }
    loop {
        tenure.written.notified().await;
        // The jitter spreads out shards that began together.
        let delay = interval / 2 + owner.env.jitter(interval / 2);
        let _ = timeout(delay, tenure.urged.notified()).await;
        if tenure.live_bytes() > 0 {
            flush(&owner, &tenure).await?;
        }
    }
}

/// Flushes now. Dropping the task does not stop it.
pub(crate) fn spawn(owner: &Arc<Owner>, tenure: &Arc<Tenure>) -> Task<Result<(), Fenced>> {
    let (owner, tenure, env) = (owner.clone(), tenure.clone(), &tenure.env);
    env.spawn(async move { flush(&owner, &tenure).await })
}

/// Moves the watermark to the end of the settled WAL, even if the shard has had no writes: its next
/// owner then has nothing to look through. Must run to its end, or until the tenure's.
async fn flush(owner: &Arc<Owner>, tenure: &Tenure) -> Result<(), Fenced> {
    tenure
        .reached(if windlass_base::obeys("Flush nothing until replay is done") {
            Phase::Serving
        } else {
            Phase::Replaying
        })
        .await?;
    let _alone = tenure.flushing.lock().await;
    let _turn = owner.flushes.acquire().await;
    let (watermark, memtable) = {
        let holds = owner.holds.lock();
        let mut contents = tenure.contents.lock();
        assert!(contents.frozen.is_none(), "an earlier flush was left half done");
        contents.frozen = contents.live.take();
        let end = if windlass_base::obeys("The watermark covers only settled slots") {
            holds.settled()
        } else {
            holds.next()
        };
        (end, contents.frozen.as_ref().map(|frozen| frozen.memtable.snapshot()))
    };
    // An urge that came while this flush waited for its turn was about the memtable just frozen.
    let _ = futures::FutureExt::now_or_never(tenure.urged.notified());
    let (engine, keep) = tenure.rewriter(owner);
    let mut listings = Vec::new();
    if let Some(memtable) = memtable {
        let mut flush = engine.flush(vec![memtable], keep);
        let mut next = flush.next().await;
        while let Some(built) = next {
            let listing;
            (listing, next) = futures::join!(tenure.store(owner, built), flush.next());
            listings.push(listing);
        }
    }
    let bytes = listings.iter().map(|listing| listing.summary.bytes).sum();
    let change = |manifest: &mut Manifest| {
        let mine = *manifest.tenures.last().expect("a claimed manifest ends with its owner's tenure");
        manifest.tenures = vec![Unflushed { from: mine.from.max(watermark), ..mine }];
        manifest.segments.extend(listings);
    };
    let mut flushed = None;
    tenure.commit(owner, change, |contents| flushed = contents.frozen.take()).await?;
    owner.holds.lock().flushed(tenure.id(), watermark);
    owner.metrics.flushed_bytes.inc_by(bytes);
    tenure.flushed.send_modify(|total| *total += bytes);
    if let Some(flushed) = flushed {
        crate::scan::release(owner, tenure.shard.id, flushed).await;
    }
    Ok(())
}
