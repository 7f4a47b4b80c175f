//! What a point costs a saturated cluster, for each shape of line.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Context, Result, ensure};
use tokio::time::Instant;

use super::target::Target;
use super::{Figures, insist};
use crate::client::{Body, rows};
use crate::data::shapes::{LineShape, Load, Tally};
use crate::local::ClusterArgs;
use crate::mix::unix_now;

/// No shape is sent in more requests, nor with more points for each of `--lines`.
const MAX_REQUESTS: usize = 40_000;
const MAX_POINTS_PER_LINE: usize = 10;

#[derive(clap::Args, Clone, Debug)]
pub struct ShapeArgs {
    /// Each gets a new cluster
    #[arg(value_enum, default_values = ["one-field", "two-fields", "tsbs", "wide"])]
    pub shapes: Vec<LineShape>,
    /// How many lines to send of each. There are fewer if they have over ten fields, or come singly
    #[arg(long, default_value_t = 30_000_000)]
    pub lines: usize,
    /// Writes in flight
    #[arg(long, default_value_t = 12)]
    pub connections: usize,
    /// Decides all data [default: a new one]
    #[arg(long)]
    pub seed: Option<u64>,
}

/// Measures each shape, and checks the count and a sum of what was saved.
pub async fn run(cluster: &ClusterArgs, args: &ShapeArgs) -> Result<Vec<Figures>> {
    let (seed, mut all) = (args.seed.unwrap_or(u64::from(unix_now().subsec_nanos())), Vec::new());
    for &shape in &args.shapes {
        let load = Arc::new(Load::new(shape, seed, unix_now().as_secs() as i64 - 86_400));
        let target = Arc::new(Target::windlass(cluster, &format!("{shape:?}_{seed}")).await?);
        let mut first = Tally::default();
        load.write(0, &mut Vec::new(), &mut first);
        let lines = args.lines.min(args.lines * MAX_POINTS_PER_LINE / load.fields.len());
        let requests = lines.div_ceil(first.lines as usize).min(MAX_REQUESTS);

        let cpu = || target.cpu_seconds().context("the cluster's CPU time cannot be read");
        let (before, start, next) = (cpu()?, Instant::now(), Arc::new(AtomicUsize::new(0)));
        let send = |_| tokio::spawn(send(target.clone(), load.clone(), next.clone(), requests));
        let mut sent = Tally::default();
        for part in futures::future::try_join_all((0..args.connections).map(send)).await? {
            let Tally { lines, sum } = part?;
            sent = Tally { lines: sent.lines + lines, sum: sent.sum + sum };
        }
        let (seconds, acknowledged) = (start.elapsed().as_secs_f64(), cpu()? - before);
        target.settle().await?;
        let millions = sent.lines as f64 * load.fields.len() as f64 / 1e6;
        let figures = [
            ("million points a second", seconds),
            ("million points per CPU-second, to the last acknowledgement", acknowledged),
            ("million points per CPU-second, flushed and compacted", cpu()? - before),
        ];
        check(&target, &load, sent).await.with_context(|| format!("{shape:?} with --seed {seed}"))?;
        let figures = figures.map(|(name, seconds)| (name.to_owned(), millions / seconds)).into();
        all.push(Figures { name: format!("{shape:?}"), tables: load.tables().len(), figures });
        println!("{}", all[all.len() - 1]);
    }
    Ok(all)
}

async fn send(
    target: Arc<Target>,
    load: Arc<Load>,
    next: Arc<AtomicUsize>,
    requests: usize,
) -> Result<Tally> {
    let (mut tally, mut size) = (Tally::default(), 0);
    while let Some(request) = Some(next.fetch_add(1, Ordering::Relaxed)).filter(|&it| it < requests) {
        let mut lines = Vec::with_capacity(size + size / 16);
        load.write(request, &mut lines, &mut tally);
        size = lines.len();
        insist(&target, &Body::plain(lines)).await?;
    }
    Ok(tally)
}

async fn check(target: &Target, load: &Load, sent: Tally) -> Result<()> {
    let (mut lines, mut sum) = (0, 0.0);
    for table in load.tables() {
        let field = &load.fields[load.fields.len() - 1];
        let sql = format!("SELECT count(*) AS n, sum(\"{field}\") AS total FROM {table}");
        let rows = rows(&target.nodes.query(0, &target.database, &sql).await?)?;
        lines += rows[0]["n"].as_u64().context("a count is no number")?;
        sum += rows[0]["total"].as_f64().context("a sum is no number")?;
    }
    let is_right = lines == sent.lines && (sum - sent.sum).abs() <= 1e-11 * sent.sum.abs();
    ensure!(
        is_right,
        "{} lines with the sum {} were sent, and {lines} with {sum} read",
        sent.lines,
        sent.sum
    );
    Ok(())
}
