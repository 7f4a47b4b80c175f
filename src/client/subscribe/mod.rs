//! `windlass subscribe`: saves the messages of an MQTT broker.
//!
//! All that has arrived goes out in one request, and is acknowledged to the broker once that is answered. So the broker
//! holds whatever is not saved, and this command keeps no message. Requests go one at a time, so the later message wins.

mod batch;
mod births;
mod broker;
mod dial;
mod filters;
mod json;
mod ledger;
mod lines;
mod message;
mod reader;
mod recall;
mod recent;
mod rows;
mod save;
mod sparkplug;
#[cfg(test)]
mod tests;
mod wire;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio::time::MissedTickBehavior;
use windlass_line::Precision;

use self::batch::Batch;
use self::births::BirthsFile;
use self::broker::{Broker, Receipt};
use self::json::Json;
use self::lines::Lines;
use self::reader::Reader;
use self::recall::recall;
use self::rows::Table;
use self::save::Saver;
use self::sparkplug::Sparkplug;
use super::Connection;
use super::nodes::Nodes;
use super::write::stamp::Stamp;
use super::write::{CHUNK_BYTES, Load, precision_name};

/// How long a stop waits for the request in flight, and then for the broker to take its acknowledgements.
const STOP_PATIENCE: Duration = Duration::from_secs(5);
/// How often a reader is asked whether it has something to publish.
const REQUESTS_EVERY: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Args {
    /// The database, which is created if need be
    #[arg(long, short, env = "WINDLASS_DB")]
    db: String,

    /// What a message holds
    #[arg(long, default_value = "line")]
    format: Format,

    /// The table that the rows of JSON or Sparkplug go to [default for Sparkplug: sparkplug]
    #[arg(long, short, required_if_eq("format", "json"))]
    table: Option<String>,

    /// The unit of times that are numbers: auto, h, m, s, ms, us or ns
    #[arg(long, default_value = "auto", value_parser = precision_name)]
    precision: String,

    /// The table that bad messages are set aside in
    #[arg(long, value_name = "TABLE", default_value = "mqtt_rejected")]
    rejects: String,

    /// Where Sparkplug's births are kept from a stop to the next start [default: sparkplug-ID.json, with the client's ID]
    #[arg(long, value_name = "FILE")]
    births: Option<PathBuf>,

    #[command(flatten)]
    json: json::Options,

    #[command(flatten)]
    broker: dial::Options,

    #[command(flatten)]
    connection: Connection,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Format {
    /// Lines of line protocol
    Line,
    /// A flat object, or an array of them
    Json,
    /// Sparkplug B
    Sparkplug,
}

async fn reader(args: &Args) -> Result<Box<dyn Reader>> {
    let precision = Precision::from_name(&args.precision).context("the precision is unknown")?;
    ensure!(args.format == Format::Json || args.json.is_unused(), "those options need --format json");
    ensure!(args.format == Format::Sparkplug || args.births.is_none(), "--births needs --format sparkplug");
    let table = async |name: &str| {
        let known = Load::new(args.connection.open()?).columns(&args.db, name).await?;
        Table::new(name, known)
    };
    let stamp = if args.broker.is_shared() { Stamp::apart(&args.broker.client_id) } else { Stamp::default() };
    Ok(match (args.format, args.table.as_deref()) {
        (Format::Line, None) => Box::new(Lines::new(precision).stamped_by(stamp)),
        (Format::Line, Some(_)) => bail!("lines name their own tables; --table needs --format json"),
        (Format::Json, name) => {
            let name = name.context("--format json needs --table")?;
            let table = table(name).await?;
            let columns = table.known.clone();
            let mut json = Json::new(args.json.clone(), table, precision)?.stamped_by(stamp);
            ensure!(
                !(args.broker.is_shared() && json.has_no_named_tags()),
                "subscribers that share a topic cannot notice if its devices overwrite each other's rows: name the \
                 --tags or --topic-tags, or pass --tags topic if each device has its own topic"
            );
            // Not to start would lose more.
            if let Err(why) = recall(&mut json, &args.connection.open()?, (&args.db, name), &columns).await {
                eprintln!(
                    "rows that overwrite older ones of {name} may go unnoticed, since not all of those could be read: {why:#}"
                );
            }
            Box::new(json)
        }
        (Format::Sparkplug, name) => {
            ensure!(
                !args.broker.is_shared(),
                "Sparkplug cannot be shared, since a subscriber needs all of an edge node's messages: \
                 give each subscriber its own groups or edge nodes in --topic"
            );
            let usual = || format!("sparkplug-{}.json", args.broker.client_id.replace('/', "_")).into();
            let file = BirthsFile::at(args.births.clone().unwrap_or_else(usual))?;
            Box::new(Sparkplug::new(table(name.unwrap_or("sparkplug")).await?).resumed(file)?)
        }
    })
}

pub async fn run(args: Args) -> Result<()> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let (stop, stopped) = watch::channel(false);
    let saving = save_all(&args, stopped);
    let stopping = async {
        tokio::select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
        stop.send_replace(true);
        tokio::time::sleep(STOP_PATIENCE).await;
    };
    tokio::select! {
        outcome = saving => outcome,
        () = stopping => Ok(()),
    }
}

async fn save_all(args: &Args, mut stopped: watch::Receiver<bool>) -> Result<()> {
    let mut reader = reader(args).await?;
    let nodes = Nodes::discover(args.connection.open()?).await?;
    let mut saver = Saver::new(nodes, &args.db, &args.rejects, &args.broker.client_id)?;
    let (mut broker, mut count) = (Broker::connect(&args.broker)?, 0);
    let mut requests = tokio::time::interval(REQUESTS_EVERY);
    requests.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let mut next = tokio::select! {
            biased;
            _ = stopped.changed() => break,
            _ = requests.tick() => {
                if let Some(open) = broker.open() {
                    reader.requests(open.link, Instant::now()).into_iter().for_each(|it| open.publish(it.0, it.1));
                }
                continue;
            }
            delivery = broker.next() => Some(delivery?),
        };
        let mut batch = Batch::default();
        while let Some(delivery) = next {
            batch.add(delivery, &mut *reader);
            next = if batch.text.len() < CHUNK_BYTES { broker.try_next() } else { None };
        }
        reader.go_on(&saver.save(&mut batch).await?)?;
        count += batch.entries.len();
        batch.receipts.into_iter().for_each(Receipt::acknowledge);
    }
    let kept = reader.stop();
    broker.disconnect().await;
    kept?;
    println!("took {count} messages, of which {} were set aside", saver.set_aside);
    Ok(())
}
