//! What each [`Job`] does in one step, and what its agenda starts from.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::time::Instant;
use windlass_base::Sequence;
use windlass_catalog::{Catalog, Position};
use windlass_files::Error;
use windlass_segment::Effort;

use super::plan::{Agenda, IDLE_INTERVALS, Job, Step, Terms, Waits};
use crate::cache::warm;
use crate::compact::resort;
use crate::owner::Owner;
use crate::sweep::Inherited;
use crate::tenure::Tenure;
use crate::{compact, forgotten, graft, reclaim, rollup, sweep, volume};

/// About how long a shard that has come home leaves its node to the rest of the takeover.
const AFTER_TAKEOVER: Duration = Duration::from_secs(2);
/// About how long a failed job rests.
const RETRY_AFTER: Duration = Duration::from_secs(10);
/// An idle shard is compacted in full only as far as that rewrites this many bytes for each one flushed.
/// Otherwise a line an hour would have it rewrite its history every hour.
const IDLE_AMPLIFICATION: u64 = 8;
/// What an idle shard may rewrite in any case.
const IDLE_MIN_BYTES: u64 = 4 << 20;
/// Rewriting segments of an old format rests so many times as long as it works.
const RENEWAL_REST: u32 = 4;

/// What one tenure's steps leave for the next.
pub(super) struct Notes {
    inherited: Option<Inherited>,
    /// A step that changes the manifest takes these, and puts them back. No two such run at once.
    kept: Mutex<Option<Box<Kept>>>,
}

#[derive(Default)]
struct Kept {
    erasure: reclaim::Progress,
    /// The times before which the runs of [`Job::Seal`] and [`Job::RollUp`] roll up.
    sealing: Option<i64>,
    rolling: i64,
    /// The bytes that idle merges have read, of those that flushes have earned, and what this run may still read.
    spent: u64,
    allowance: u64,
}

impl Notes {
    pub fn new(inherited: Option<Inherited>) -> Self {
        Self { inherited, kept: Mutex::new(Some(Box::default())) }
    }
}

pub(super) fn agenda(owner: &Owner, tenure: &Tenure, has_inherited: bool) -> Agenda {
    let (catalog, shard, env) = (owner.log.current(), &tenure.shard, &owner.env);
    let (now, interval) = (Instant::now(), owner.config.flush_interval);
    let is_home = catalog.member(owner.me).is_some_and(|me| me.name == shard.home);
    let waits = Waits {
        flush_interval: interval,
        first_merge: if is_home { env.jitter(AFTER_TAKEOVER).min(interval) } else { interval },
        renewal: env.jitter(interval * IDLE_INTERVALS),
        erasure: env.jitter(interval / 4),
        retry: env.jitter(RETRY_AFTER),
    };
    let mut agenda = Agenda::new(now, waits, terms(&catalog, tenure));
    if has_inherited {
        agenda.want(Job::Warm, now);
        agenda.want(Job::Sweep, now + owner.config.sweep_delay);
    }
    // The owner of a database's first shard looks after the whole database.
    if shard.range.start == Position::first(shard.order.id()) {
        agenda.want(Job::Forget, now + interval);
    }
    agenda
}

pub(crate) fn terms(catalog: &Catalog, tenure: &Tenure) -> Terms {
    let erased_by = |lender| {
        let lasting = catalog.database(lender).filter(|it| it.shortest_retention().is_none());
        lasting.map_or(Sequence(u64::MAX), |it| it.invalidated)
    };
    catalog.database(tenure.shard.database).map_or_else(Terms::default, |database| Terms {
        invalidated: database.invalidated,
        shortest_retention: (database.rollups().iter().filter_map(|it| it.terms.retention))
            .chain(database.shortest_retention())
            .min(),
        erased_by_lenders: (database.borrower().into_iter().flat_map(|it| it.lenders).map(erased_by).max())
            .unwrap_or_default(),
        shortened: database.final_expiries().map(|it| it.sequence).max(),
        has_rollups: !database.rollups().is_empty(),
    })
}

/// Returns how long to rest before the run's next step, if it has one. Only the tenure's end may cut this short.
pub(super) fn take<'a>(
    owner: &'a Arc<Owner>,
    tenure: &'a Arc<Tenure>,
    notes: &'a Notes,
    step: Step,
) -> BoxFuture<'a, Result<Option<Duration>, Error>> {
    match (step.job, &notes.inherited) {
        (Job::Warm, _) => warm::inherited(owner, tenure).map(|()| Ok(None)).boxed(),
        (Job::Sweep, inherited) => {
            let inherited = inherited.as_ref().expect("only what was inherited is swept");
            sweep::after_takeover(owner, tenure, inherited).map(|()| Ok(None)).boxed()
        }
        (Job::Forget, _) => forgotten::look(owner, &tenure.shard).boxed(),
        _ => Box::pin(async move {
            let mut kept = notes.kept.lock().take().expect("one step at a time changes a manifest");
            let result = change_manifest(owner, tenure, &mut kept, step).await;
            *notes.kept.lock() = Some(kept);
            result
        }),
    }
}

async fn change_manifest(
    owner: &Arc<Owner>,
    tenure: &Arc<Tenure>,
    kept: &mut Kept,
    Step { job, begins_run, is_quiet }: Step,
) -> Result<Option<Duration>, Error> {
    let merge = |effort, allowance| compact::merge_next(owner, tenure, effort, allowance);
    let has_more = match job {
        Job::Erase | Job::Sift => {
            if begins_run {
                kept.erasure.begin(owner, tenure, job == Job::Erase).await?;
            }
            kept.erasure.step(owner, tenure).await?
        }
        Job::Graft => graft::carry_out_next(owner, tenure).await?,
        Job::Seal => {
            if begins_run {
                kept.sealing = rollup::closed_times(owner, tenure);
            }
            let Some(before) = kept.sealing else { return Ok(None) };
            !rollup::step(owner, tenure, before).await?
        }
        Job::RollUp => {
            if begins_run {
                kept.rolling = if is_quiet { i64::MAX } else { rollup::closed_buckets(owner, tenure) };
            }
            !rollup::step(owner, tenure, kept.rolling).await?
        }
        Job::Merge => {
            let has_merged = merge(Effort::Routine, u64::MAX).await?.is_some();
            if !has_merged && resort::is_due(owner, tenure) {
                owner.upkeep.want(tenure, Job::Resort);
            }
            has_merged
        }
        Job::Compact => {
            resort::step(owner, tenure, Effort::Full).await? || merge(Effort::Full, u64::MAX).await?.is_some()
        }
        Job::Resort => return resort::paced_step(owner, tenure).await,
        Job::Settle => {
            let earned = tenure.flushed_bytes.load(Relaxed) * IDLE_AMPLIFICATION;
            if begins_run {
                kept.allowance = IDLE_MIN_BYTES + earned - kept.spent;
            }
            let Some(read) = merge(Effort::Full, kept.allowance).await? else { return Ok(None) };
            (kept.spent, kept.allowance) = (earned.min(kept.spent + read), kept.allowance - read);
            true
        }
        Job::Bind => match volume::bind(owner, tenure, usize::MAX).await {
            // The next volume leaves that segment out.
            Err(Error::Damage(_)) => true,
            bound => bound?.is_some(),
        },
        Job::Renew => {
            let began = Instant::now();
            return Ok(compact::renew_next(owner, tenure).await?.map(|_| began.elapsed() * RENEWAL_REST));
        }
        Job::Warm | Job::Sweep | Job::Forget => unreachable!("it changes no manifest"),
    };
    Ok(has_more.then_some(Duration::ZERO))
}

/// The log's line for a run that has failed.
pub(super) fn failure(job: Job) -> &'static str {
    match job {
        Job::Erase | Job::Sift => "cannot free erased rows yet",
        Job::Graft => "cannot carry out a restore or an undelete yet",
        Job::Seal | Job::RollUp => "cannot roll up yet",
        Job::Merge | Job::Compact | Job::Settle | Job::Bind | Job::Renew | Job::Resort => {
            "a compaction will be tried again"
        }
        Job::Warm | Job::Sweep | Job::Forget => "cannot look for the segments of former shards yet",
    }
}
