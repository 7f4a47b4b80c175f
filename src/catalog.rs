//! `windlass catalog`: reading the catalog straight from the bucket. It needs no node and writes nothing.

use std::io::{BufWriter, ErrorKind, Write};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use chrono::{DateTime, SecondsFormat};
use futures::{StreamExt, TryStreamExt};
use windlass_base::Sequence;
use windlass_blob::Bucket;
use windlass_catalog::checkpoint::Root;
use windlass_catalog::records::{NOTES, TYPES, describe};
use windlass_catalog::{PartState, Records, SUPPORTED_LEVEL};
use windlass_log::stored::{read_blocks, read_root, read_to_end};

use crate::bucket::WhichBucket;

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
        source: WhichBucket,
    },
    /// Print the newest checkpoint
    Checkpoint {
        /// Also print the tables and columns in its runs
        #[arg(long)]
        tables: bool,
        #[command(flatten)]
        source: WhichBucket,
    },
    /// Replay the whole log, check every link, and compare the checkpoint with the result
    Verify {
        #[command(flatten)]
        source: WhichBucket,
    },
    /// List the record types and formats that this binary knows
    Types,
}

pub async fn run(args: Args) -> Result<()> {
    let out = &mut BufWriter::new(std::io::stdout());
    let printed = match args.command {
        Command::Log { from, limit, source } => {
            print_log(&source.connect()?, Sequence(from), limit, out).await
        }
        Command::Checkpoint { tables, source } => print_checkpoint(&source.connect()?, tables, out).await,
        Command::Verify { source } => verify(&source.connect()?, out).await,
        Command::Types => print_types(out),
    };
    match printed.and_then(|()| Ok(out.flush()?)) {
        // As when piped into `head`.
        Err(error) if error.downcast_ref().map(std::io::Error::kind) == Some(ErrorKind::BrokenPipe) => Ok(()),
        printed => printed,
    }
}

async fn print_log(
    bucket: &Bucket,
    from: Sequence,
    limit: Option<usize>,
    out: &mut impl Write,
) -> Result<()> {
    let mut entries = std::pin::pin!(read_to_end(bucket, from, WINDOW).take(limit.unwrap_or(usize::MAX)));
    let mut found = limit == Some(0);
    while let Some(entry) = entries.try_next().await? {
        let time = DateTime::from_timestamp_nanos(entry.author.wall_time)
            .to_rfc3339_opts(SecondsFormat::Millis, true);
        write!(out, "entry {}  {time}  level {}  ", entry.sequence, entry.level)?;
        match entry.sequence {
            Sequence(1) => writeln!(out, "founds cluster {}", entry.cluster)?,
            _ => writeln!(out, "by incarnation {}", entry.author.incarnation)?,
        }
        // This binary may know the IDs of a higher level by a meaning that they had while they were unfinished.
        match entry.level > SUPPORTED_LEVEL {
            true => writeln!(out, "  {} records of a newer release", Records::new(&entry.records).count())?,
            false => print_records(&entry.records, out)?,
        }
        found = true;
    }
    ensure!(found, "the log has no entry {from}");
    Ok(())
}

async fn print_checkpoint(bucket: &Bucket, tables: bool, out: &mut impl Write) -> Result<()> {
    let (root, _) =
        read_root(bucket, SUPPORTED_LEVEL).await?.context("no checkpoint has been written yet")?;
    let Root { catalog, generation, runs, .. } = &*root;
    let (sequence, level, digest) = (catalog.sequence(), catalog.committed_level(), catalog.digest());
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
    writeln!(out, "cluster     {}, level {}", catalog.cluster(), catalog.committed_level())?;
    writeln!(out, "log         {entries} entries, {records} records, {bytes}: every link holds")?;
    match audit.checkpoint {
        Some(sequence) => writeln!(out, "checkpoint  of entry {sequence}: equal to the replay")?,
        None => writeln!(out, "checkpoint  none yet")?,
    }
    match audit.base {
        Some(sequence) if audit.began_at_base => writeln!(
            out,
            "base        of entry {sequence}: the replay began there, since the level has been lowered"
        )?,
        Some(sequence) => writeln!(out, "base        of entry {sequence}: equal to the replay")?,
        None => {}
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
    TYPES.iter().chain(NOTES).try_for_each(|row| {
        Ok(writeln!(
            out,
            "{:>5}  {:<18} {:<9} {}",
            row.id.0,
            row.name,
            format!("{:?}", row.class),
            row.feature
        )?)
    })
}
