//! `windlass catalog`: reading the catalog straight from the bucket. It needs no node and writes nothing.

use std::io::{BufWriter, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use chrono::{DateTime, SecondsFormat};
use futures::{StreamExt, TryStreamExt};
use windlass_base::{Env, Sequence};
use windlass_blob::Bucket;
use windlass_blob::s3::{S3, S3Args};
use windlass_catalog::checkpoint::Root;
use windlass_catalog::records::{TYPES, describe};
use windlass_catalog::{PartState, Records, SUPPORTED_LEVEL};
use windlass_local::{Cluster, Role};
use windlass_log::stored::{read_blocks, read_entries, read_root};

const WINDOW: usize = 32;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Print log entries and their records
    Log {
        /// The first entry to print
        #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..=i64::MAX as u64))]
        from: u64,
        /// Stop after this many entries
        #[arg(long)]
        limit: Option<usize>,
        #[command(flatten)]
        source: Source,
    },
    /// Print the newest checkpoint
    Checkpoint {
        /// Also print the tables and columns in its runs
        #[arg(long)]
        tables: bool,
        #[command(flatten)]
        source: Source,
    },
    /// Replay the whole log, check every link, and compare the checkpoint with the result
    Verify {
        #[command(flatten)]
        source: Source,
    },
    /// List the record types and formats that this binary knows
    Types,
}

#[derive(clap::Args)]
#[command(mut_arg("store", |store| store.required(false)))]
struct Source {
    /// The folder of a cluster started by `windlass up`, used if --store is not given
    #[arg(long, default_value = ".windlass")]
    dir: PathBuf,
    #[command(flatten)]
    store: S3Args,
}

pub async fn run(args: Args) -> Result<()> {
    let out = &mut BufWriter::new(std::io::stdout());
    let printed = match args.command {
        Command::Log { from, limit, source } => {
            print_log(&source.bucket()?, Sequence(from), limit, out).await
        }
        Command::Checkpoint { tables, source } => print_checkpoint(&source.bucket()?, tables, out).await,
        Command::Verify { source } => verify(&source.bucket()?, out).await,
        Command::Types => print_types(out),
    };
    match printed.and_then(|()| Ok(out.flush()?)) {
        // As when piped into `head`.
        Err(error) if error.downcast_ref().map(std::io::Error::kind) == Some(ErrorKind::BrokenPipe) => Ok(()),
        printed => printed,
    }
}

impl Source {
    fn bucket(self) -> Result<Bucket> {
        let store = if self.store.endpoints.is_empty() { local_store(&self.dir)? } else { self.store };
        Ok(Bucket::new(&Env::system(), Arc::new(S3::new(&store)?)))
    }
}

/// The store that a local cluster's nodes are given.
fn local_store(dir: &Path) -> Result<S3Args> {
    let cluster = Cluster::read(dir).context("give --store and its keys, or the --dir of a local cluster")?;
    let node = cluster.with_role(Role::Node).next().context("the local cluster has no node")?;
    let flag = |name| node.flag(name).with_context(|| format!("{} has no {name}", node.name));
    let key = |name| node.env.get(name).with_context(|| format!("{} has no {name}", node.name));
    let endpoints = flag("--store")?.split(',').map(String::from).collect();
    let store = S3Args::new(endpoints, key("WINDLASS_STORE_ACCESS_KEY")?, key("WINDLASS_STORE_SECRET_KEY")?);
    Ok(S3Args { bucket: flag("--store-bucket")?.into(), ..store })
}

async fn print_log(
    bucket: &Bucket,
    from: Sequence,
    limit: Option<usize>,
    out: &mut impl Write,
) -> Result<()> {
    let mut entries = std::pin::pin!(read_entries(bucket, from, WINDOW).take(limit.unwrap_or(usize::MAX)));
    let mut found = limit == Some(0);
    while let Some(entry) = entries.try_next().await? {
        let time = DateTime::from_timestamp_nanos(entry.author.wall_time)
            .to_rfc3339_opts(SecondsFormat::Millis, true);
        write!(out, "entry {}  {time}  level {}  ", entry.sequence, entry.level)?;
        match entry.sequence {
            Sequence(1) => writeln!(out, "founds cluster {}", entry.cluster)?,
            _ => writeln!(out, "by incarnation {}", entry.author.incarnation)?,
        }
        print_records(&entry.records, out)?;
        found = true;
    }
    ensure!(found, "the log has no entry {from}");
    Ok(())
}

async fn print_checkpoint(bucket: &Bucket, tables: bool, out: &mut impl Write) -> Result<()> {
    let (root, _) =
        read_root(bucket, SUPPORTED_LEVEL).await?.context("no checkpoint has been written yet")?;
    let Root { catalog, generation, runs, .. } = &*root;
    let (sequence, level, digest) = (catalog.sequence(), catalog.level(), catalog.digest());
    writeln!(out, "checkpoint {generation}  entry {sequence}  level {level}  digest {digest:016x}")?;
    let mut records = Vec::new();
    catalog.write_records(&mut records);
    print_records(&records, out)?;
    for run in runs {
        let stored = ByteSize(run.blocks.iter().map(|block| u64::from(block.stored_bytes)).sum());
        let (generation, blocks, raw) = (run.id.generation, run.blocks.len(), ByteSize(run.raw_bytes()));
        writeln!(out, "run from checkpoint {generation}  blocks {blocks}  stored {stored}  records {raw}")?;
        for pack in run.blocks.chunk_by(|a, b| a.pack == b.pack).filter(|_| tables) {
            let blocks = read_blocks(bucket, catalog.cluster(), run.id, pack).await?;
            for block in blocks.context("a newer checkpoint has replaced this one; try again")? {
                // A directory only repeats what its tables say.
                let mut tables = block.iter().filter(|(part, _)| part.table.is_some());
                tables.try_for_each(|(_, records)| print_records(records, out))?;
            }
        }
    }
    Ok(())
}

fn print_records(records: &[u8], out: &mut impl Write) -> Result<()> {
    Records::new(records).try_for_each(|record| Ok(writeln!(out, "  {}", describe(&record?))?))
}

async fn verify(bucket: &Bucket, out: &mut impl Write) -> Result<()> {
    let began = Instant::now();
    let audit = windlass_log::audit(bucket).await?;
    let catalog = &audit.whole.catalog;
    let tables =
        || audit.whole.parts.iter().filter(|(part, _)| part.table.is_some()).map(|(_, state)| state.clone());
    let columns: usize = tables().filter_map(PartState::into_table).map(|table| table.column_count()).sum();
    let (entries, records, bytes) = (catalog.sequence(), audit.records, ByteSize(audit.bytes));
    writeln!(out, "cluster     {}, level {}", catalog.cluster(), catalog.level())?;
    writeln!(out, "log         {entries} entries, {records} records, {bytes}: every link holds")?;
    match audit.checkpoint {
        Some(sequence) => writeln!(out, "checkpoint  of entry {sequence}: equal to the replay")?,
        None => writeln!(out, "checkpoint  none yet")?,
    }
    let (members, databases) = (catalog.members().len(), catalog.databases().len());
    writeln!(
        out,
        "contents    {members} members, {databases} databases, {} tables, {columns} columns",
        tables().count()
    )?;
    writeln!(out, "digest      {:016x}\ntook        {:.2?}", catalog.digest(), began.elapsed())?;
    Ok(())
}

fn print_types(out: &mut impl Write) -> Result<()> {
    TYPES.iter().try_for_each(|row| {
        Ok(writeln!(
            out,
            "{:>3}  {:<18} {:<9} {}",
            row.id.0,
            row.name,
            format!("{:?}", row.class),
            row.feature
        )?)
    })
}
