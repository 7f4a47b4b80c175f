//! `windlass standby`.

pub mod discover;
mod figures;
mod rejoin;
mod rest;
mod row_file;
mod tenants;

use anyhow::{Context, Result};
use reqwest::Method;
use windlass_server::api::sites::{FollowerView, SiteView};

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
    /// Show this site's role, and how far the standby is behind
    Status,
    /// Make this standby the primary in place of one that is lost. Writes within its lag are left behind
    Promote,
    /// Make this standby the primary, and the primary its standby. Nothing is lost
    Switch,
    /// Make this superseded site a standby, and hand over the rows that only it has
    Rejoin(rejoin::Args),
    /// Have the primary do without a standby that has been stopped for good
    Forget {
        /// As `status` names it [default: all]
        site: Option<String>,
    },
}

pub async fn run(Args { command, connection }: Args) -> Result<()> {
    let client = connection.open()?;
    match command {
        Command::Status => print!("{}", describe(&client.get("/api/standby").await?)),
        Command::Promote => take_over(&client, "/api/standby/promote").await?,
        Command::Switch => take_over(&client, "/api/standby/switch").await?,
        Command::Rejoin(args) => rejoin::run(&args, &client).await?,
        Command::Forget { site } => {
            let request = client.request(Method::POST, "/api/standby/forget").query(&[("site", site)]);
            print!("{}", describe(&client.json(request).await?));
        }
    }
    Ok(())
}

async fn take_over(client: &Client, path: &str) -> Result<()> {
    let view: SiteView = client.send(client.request(Method::POST, path)).await?.json().await?;
    let promotion = view.promotion.context("the node does not say how it took over")?;
    println!("This site is the primary now, and takes writes.");
    if promotion.planned {
        println!("Nothing was lost. The other site is its standby.");
    } else {
        println!("Have senders send again all that was acknowledged from {} on.", promotion.as_of);
        if !view.hidden.is_empty() {
            println!(
                "These final erasures came after that. Their rows are hidden here, and still stored:{}",
                listed(&view.hidden)
            );
            println!(
                "If the other site is lost for good, settle each: take it back with `undrop`, `undelete` or a longer `retain` if a \
                 client had copied its rows first, and else repeat it with `--now`. Until a delete is settled, no undo history expires."
            );
        }
        println!(
            "When the other site is back, run `windlass standby rejoin --of URL` there, with a URL of this one."
        );
    }
    Ok(())
}

fn listed(items: &[String]) -> String {
    items.iter().map(|item| format!("\n  {}", item.replace(char::is_control, " "))).collect()
}

fn describe(view: &SiteView) -> String {
    let mut rows = vec![["role".to_owned(), view.role.clone()]];
    let mut add = |name: &str, text: String| rows.push([name.into(), text]);
    view.primary_urls.iter().take(1).for_each(|url| add("primary", url.clone()));
    for FollowerView { site, lag_seconds, as_of, nodes } in &view.standbys {
        let nodes: Vec<_> =
            nodes.iter().map(|it| format!("{} ({}, level {})", it.name, it.version, it.level)).collect();
        add("standby", format!("{site}: {}", nodes.join(", ")));
        add(
            "lag",
            lag_seconds.map_or("unknown: it has had no cut since its nodes started".into(), |it| {
                format!("{it:.3}s")
            }),
        );
        as_of.iter().for_each(|time| add("as of", time.clone()));
    }
    if let Some(promotion) = &view.promotion {
        add(
            if promotion.planned { "last switch" } else { "last promotion" },
            format!("as of {}", promotion.as_of),
        );
    }
    view.hidden.iter().for_each(|it| add("hidden", it.replace(char::is_control, " ")));
    view.problem.iter().for_each(|problem| add("problem", problem.clone()));
    match view.role.as_str() {
        "superseded" => add("next", "windlass standby rejoin --of URL, with a URL of the primary".into()),
        _ if view.standbys.is_empty() => add("standby", "none".into()),
        _ => {}
    }
    align(&rows)
}

/// What `status` prints of a node's site.
pub async fn unless_primary(client: &Client) -> Option<String> {
    let view: SiteView = client.get("/api/standby").await.ok()?;
    (view.role != "primary").then(|| describe(&view))
}
