//! `windlass cordon` and `windlass uncordon`.

use std::time::Duration;

use anyhow::{Result, ensure};
use reqwest::Method;
use tokio::time::{Instant, sleep};
use windlass_server::api::CordonView;

use crate::client::Connection;

const PATH: &str = "/api/cordon";
const POLL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Place {
    /// A zone, or a node
    name: String,

    #[command(flatten)]
    connection: Connection,
}

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    place: Place,

    /// How long to wait for the work to leave. The cordon stays in any case
    #[arg(long, default_value = "2m", value_parser = humantime::parse_duration)]
    wait: Duration,
}

pub async fn cordon(Args { place: Place { name, connection }, wait }: Args) -> Result<()> {
    let (client, began) = (connection.open()?, Instant::now());
    loop {
        let CordonView { nodes, shards, streams, store_leads } =
            client.json(client.request(Method::PUT, PATH).query(&[("name", &name)])).await?;
        if shards == 0 && streams == 0 && !store_leads {
            let nodes = if nodes.is_empty() { "no running node".into() } else { nodes.join(", ") };
            println!("{name} is cordoned and has no work ({nodes})");
            return Ok(());
        }
        let store = if store_leads { ", and the store has not said that its leaders have left" } else { "" };
        ensure!(
            began.elapsed() < wait,
            "{name} is cordoned, but still has {shards} shards and {streams} streams{store}"
        );
        sleep(POLL).await;
    }
}

pub async fn uncordon(Place { name, connection }: Place) -> Result<()> {
    let client = connection.open()?;
    client.send(client.request(Method::DELETE, PATH).query(&[("name", &name)])).await?;
    println!("{name} is not cordoned");
    Ok(())
}
