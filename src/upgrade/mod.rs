//! `windlass upgrade`.

pub mod access;
mod binaries;
mod comparisons;
mod corrections;
mod counters;
mod fleet;
mod ledger;
mod levels;
mod local;
mod lower;
mod observer;
mod overwrites;
mod questions;
mod rehearse;
mod remote_stores;
mod restart;
mod roll;
mod store_roll;
mod views;
pub mod watch;

use std::fmt::{Display, Write};

use anyhow::Result;
use reqwest::Method;
use windlass_cluster::OLDEST_RELEASE;
use windlass_server::api::{ClusterView, HoldView};

use crate::client::{Client, Connection};
use crate::columns::align;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,

    #[command(flatten)]
    connection: Connection,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show each node's version, the feature level, and whether a rollback is still possible
    Status {
        /// Print it as GET /api/cluster does
        #[arg(long)]
        json: bool,
    },
    /// Try a release on two forks of the cluster, and list what it would change. Exits 0 if nothing, 1 if something, and 2 if it cannot tell
    Rehearse(Box<rehearse::Args>),
    /// Restart the nodes in widening steps, judge the release as it spreads, and turn a bad one back
    Roll(Box<roll::Args>),
    /// Keep an upgrade from being finalized by itself, so that a rollback needs only a roll
    Hold {
        /// Gives the hold a name. Only `resume NAME` ends it, and until then `finalize` is refused too
        name: Option<String>,
        /// What the named hold is for
        #[arg(long, requires = "name")]
        reason: Option<String>,
    },
    /// End the hold that has this name, or the one that has none
    Resume { name: Option<String> },
    /// Finish the upgrade now, by raising the feature level. The older release can join again only after `lower`
    Finalize {
        /// Raise it only as far as this release reads, or to this level. Hold it first, or it rises the rest by itself
        #[arg(long, value_name = "VERSION")]
        to: Option<String>,
    },
    /// Undo the newer formats while the cluster serves, and lower the feature level, so that an earlier release can join again
    Lower {
        /// That release, or its level
        #[arg(long, value_name = "VERSION", required_unless_present = "abandon")]
        to: Option<String>,
        /// End a lowering that is under way, and write the newer formats again
        #[arg(long, conflicts_with = "to")]
        abandon: bool,
    },
    /// Stop expecting a retired node back
    Forget { name: String },
}

pub async fn run(args: Args) -> Result<()> {
    let open = || args.connection.open();
    let view = match args.command {
        Command::Roll(roll) => return roll::run(*roll, &args.connection).await,
        Command::Rehearse(rehearse) => std::process::exit(rehearse::run(*rehearse, &args.connection).await),
        Command::Status { json: true } => {
            println!("{:#}", open()?.best_informed().await?.get::<serde_json::Value>("/api/cluster").await?);
            return Ok(());
        }
        Command::Status { json: false } => open()?.best_informed().await?.get("/api/cluster").await?,
        Command::Hold { name: None, .. } => order(&open()?.best_informed().await?, "hold", &[]).await?,
        Command::Resume { name: None } => order(&open()?.best_informed().await?, "resume", &[]).await?,
        Command::Hold { name: Some(name), reason } => {
            named_hold(open()?, Method::PUT, &[("name", &name), ("reason", &reason.unwrap_or_default())])
                .await?
        }
        Command::Resume { name: Some(name) } => {
            named_hold(open()?, Method::DELETE, &[("name", &name)]).await?
        }
        Command::Finalize { to: None } => order(&open()?, "finalize", &[]).await?,
        Command::Finalize { to: Some(to) } => order(&open()?, "finalize", &[("to", &to)]).await?,
        Command::Lower { to: Some(to), .. } => lower::run(open()?, &to).await?,
        Command::Lower { to: None, .. } => order(&open()?, "abandon", &[]).await?,
        Command::Forget { name } => order(&open()?, "forget", &[("name", &name)]).await?,
    };
    print!("{}", status(&view)?);
    Ok(())
}

async fn order(client: &Client, action: &str, parameters: &[(&str, &str)]) -> Result<ClusterView> {
    client.json(client.request(Method::POST, &format!("/api/upgrade/{action}")).query(parameters)).await
}

async fn named_hold(client: Client, method: Method, parameters: &[(&str, &str)]) -> Result<ClusterView> {
    let client = client.best_informed().await?;
    client.json(client.request(method, "/api/upgrade/holds").query(parameters)).await
}

fn status(view: &ClusterView) -> Result<String, std::fmt::Error> {
    let row = |name: &str, version: &str, level: &dyn Display, state: &str, zone: Option<&str>| {
        [name, version, &level.to_string(), state, zone.unwrap_or("")].map(String::from)
    };
    let members = view.nodes.iter().map(|node| {
        let role = if view.coordinator.as_ref() == Some(&node.name) { " (coordinator)" } else { "" };
        let state = node.off_duty.as_ref().filter(|_| node.state == "active").unwrap_or(&node.state);
        row(&node.name, &node.version, &node.level, &format!("{state}{role}"), node.zone.as_deref())
    });
    let absent =
        view.absent.iter().map(|it| row(&it.name, &it.version, &it.level, &it.state, it.zone.as_deref()));
    let has_zones =
        view.nodes.iter().any(|it| it.zone.is_some()) || view.absent.iter().any(|it| it.zone.is_some());
    let rows: Vec<_> = [row("NODE", "VERSION", &"LEVEL", "STATE", has_zones.then_some("ZONE"))]
        .into_iter()
        .chain(members)
        .chain(absent)
        .collect();
    let mut text = align(&rows);

    let (committed, upgrade) = (view.committed_level, &view.upgrade);
    writeln!(
        text,
        "\nCommitted level: {committed}{}",
        if view.held || !upgrade.holds.is_empty() { ", on hold" } else { "" }
    )?;
    if upgrade.newest_level > committed {
        let unlocks =
            if upgrade.unlocks.is_empty() { "nothing named".into() } else { upgrade.unlocks.join(", ") };
        writeln!(text, "Level {} unlocks: {unlocks}", upgrade.newest_level)?;
        writeln!(text, "Rollback: possible, to any release that supports level {committed}")?;
    } else if committed > OLDEST_RELEASE.1.0 {
        writeln!(
            text,
            "Rollback: to release {} or a later one, after `windlass upgrade lower`",
            OLDEST_RELEASE.0
        )?;
    } else {
        writeln!(text, "Rollback: not possible to a release below level {committed}")?;
    }
    if let Some(entry) = view.lowered_at {
        writeln!(text, "The level was lowered in entry {entry}")?;
    }
    writeln!(text, "{}", upgrade.summary)?;
    for HoldView { name, owner, since, reason } in &upgrade.holds {
        let owner = if owner.is_empty() { String::new() } else { format!(", by {owner}") };
        let reason = if reason.is_empty() { String::new() } else { format!(": {reason}") };
        writeln!(text, "Hold `{name}`, since {since}{owner}{reason}")?;
    }
    if let Some(roll) = &upgrade.roll {
        writeln!(text, "{}", roll.summary)?;
        roll.evidence.iter().try_for_each(|line| writeln!(text, "  {line}"))?;
    }
    if view.stale {
        writeln!(text, "The store is not answering, so this may be out of date.")?;
    }
    Ok(text)
}
