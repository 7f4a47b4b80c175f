//! What a wide, sparse table costs beside a narrow one with as many points.

use std::fmt::Write;

use anyhow::{Result, anyhow, ensure};
use windlass_harness::{Cluster, Options};
use windlass_load::client::{Body, Nodes, QUERY_TIMEOUT, rows};
use windlass_load::data::Rng;
use windlass_load::local::{ClusterArgs, settle};

use crate::rig::{Metrics, nodes_of};

const DEVICES: usize = 1000;
const SAMPLES: usize = 200;
const FIELDS_PER_LINE: usize = 10;
const WIDE: usize = 10_000;

/// Which of a table's columns a line uses.
#[derive(Clone, Copy, Debug)]
enum Shape {
    /// The same ten.
    Narrow,
    /// Ten of its device's own.
    ByDevice,
    /// Any ten.
    Scattered,
}

pub async fn run(args: &ClusterArgs) -> Result<()> {
    let points = (DEVICES * SAMPLES * FIELDS_PER_LINE) as f64;
    println!("{points} points; bytes a point:");
    for shape in [Shape::Narrow, Shape::ByDevice, Shape::Scattered] {
        let (options, _minio) = args.options().await?;
        let cluster = Cluster::start(Options { nodes: 1, ..options }).await?;
        let nodes = Nodes::new(cluster.urls(), cluster.token());
        let idle = cluster.usage("node1").memory;
        let first_column = write(&nodes, shape).await?;
        let resident = cluster.usage("node1").memory.saturating_sub(idle) as f64 / points;
        settle(&nodes).await?;
        let stored = Metrics::read(&nodes_of(&cluster)).await.sum("segment_bytes") / points;
        let peak = cluster.usage("node1").peak_memory.saturating_sub(idle) as f64 / points;
        let counted =
            nodes.query(0, "db", "SELECT count(f0) AS n FROM t").await.map_err(|why| anyhow!("{why:?}"))?;
        ensure!(rows(&counted)?[0]["n"] == first_column, "the first column has lost points");
        println!(
            "  {:<10} memory {resident:.1}, at its peak {peak:.1}; stored {stored:.2}",
            format!("{shape:?}")
        );
    }
    Ok(())
}

/// Returns how many points went to the first column.
async fn write(nodes: &Nodes, shape: Shape) -> Result<u64> {
    let (mut rng, mut first_column) = (Rng::new(1, 0), 0);
    for sample in 0..SAMPLES {
        let mut body = String::new();
        for device in 0..DEVICES {
            write!(body, "t,device=d{device}")?;
            for field in 0..FIELDS_PER_LINE {
                let column = match shape {
                    Shape::Narrow => field,
                    Shape::ByDevice => device * FIELDS_PER_LINE + field,
                    Shape::Scattered => rng.below(WIDE / FIELDS_PER_LINE) * FIELDS_PER_LINE + field,
                };
                first_column += u64::from(column == 0);
                let separator = if field == 0 { ' ' } else { ',' };
                write!(body, "{separator}f{column}={:.2}", rng.unit() * 100.0)?;
            }
            writeln!(body, " {}000000000", 1_750_000_000 + sample)?;
        }
        nodes.write(0, "db", &Body::plain(body), QUERY_TIMEOUT).await.map_err(|why| anyhow!("{why:?}"))?;
    }
    Ok(first_column)
}
