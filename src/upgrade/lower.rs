//! `windlass upgrade lower`. The cluster does the work, so this only gives the order and watches.

use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use reqwest::Method;
use tokio::time::{Instant, sleep, timeout};
use windlass_base::Level;
use windlass_cluster::Membership;
use windlass_server::api::ClusterView;

use super::order;
use crate::client::Client;

const LOOK_EVERY: Duration = Duration::from_millis(250);
const PRINT_EVERY: Duration = Duration::from_secs(2);
/// A node that is silent for this long is passed over for another.
const ANSWER_PATIENCE: Duration = Duration::from_secs(5);
/// How long no node at all may answer.
const OUTAGE_PATIENCE: Duration = Duration::from_secs(120);

const GIVES_UP: &str = "This gives up all the undo history if another window of it might not fit in the store or in --undo-space. \
                        For 0.8.1 it also gives up what precedes a `delete --has-tag`, or the end of an interval that `retain --now` has divided.";

/// Returns once the release `to` can join.
pub(super) async fn run(client: Client, to: &str) -> Result<ClusterView> {
    // A node of the previous release would take the order.
    if let Some(level) = to.parse().ok().or_else(|| windlass_roll::level_of(to)) {
        Membership::check_way_back(to, Level(level)).map_err(|why| anyhow!(why))?;
    }
    println!("{GIVES_UP}");
    let view = order(&client, "lower", &[("to", to)]).await?;
    let Some(level) = view.upgrade.lowering.as_ref().map(|it| it.to_level) else { return Ok(view) };
    println!(
        "The cluster goes on with this if the command is stopped. Run it again to watch, or with --abandon."
    );
    let (mut watch, mut printed) = (Watch { first: client.clone(), client, view }, None::<(String, Instant)>);
    while let Some(lowering) = &watch.view.upgrade.lowering {
        if printed.as_ref().is_none_or(|(last, at)| *last != lowering.summary && at.elapsed() >= PRINT_EVERY)
        {
            println!("{}", lowering.summary);
            printed = Some((lowering.summary.clone(), Instant::now()));
        }
        watch.look_again().await?;
    }
    // Only an answer to the order vouches for the base.
    for attempt in 0.. {
        if watch.view.committed_level > level {
            break;
        }
        match order(&watch.client, "lower", &[("to", to), ("begin", "false")]).await {
            Ok(view) if view.committed_level <= level => {
                println!(
                    "The earlier release cannot restore or undelete to a time at which the level was higher. Do that before \
                     you roll back."
                );
                return Ok(view);
            }
            Err(error) if attempt % 16 == 0 => println!("{error:#}"),
            _ => {}
        }
        watch.look_again().await?;
    }
    bail!("the lowering has been abandoned, or the level raised again: it is {}", watch.view.committed_level)
}

struct Watch {
    /// The address that was given, which may be a balancer's.
    first: Client,
    client: Client,
    view: ClusterView,
}

impl Watch {
    /// Gets a newer view from whichever node gives one.
    async fn look_again(&mut self) -> Result<()> {
        let began = Instant::now();
        for turn in 0.. {
            sleep(LOOK_EVERY).await;
            let request = self.client.request(Method::GET, "/api/cluster");
            if let Ok(Ok(view)) = timeout(ANSWER_PATIENCE, self.client.json::<ClusterView>(request)).await
                && view.sequence >= self.view.sequence
                && !view.stale
            {
                self.view = view;
                break;
            }
            if began.elapsed() > OUTAGE_PATIENCE {
                bail!(
                    "no node answers. The lowering goes on once they run: give this command again to watch it"
                );
            }
            self.client = self.first.clone();
            if let Some(node) = self.view.nodes.get(turn % (self.view.nodes.len() + 1))
                && self.first.may_tell(&node.url)
                && self.first.at(&node.url).is_of(&self.view).await
            {
                self.client = self.first.at(&node.url);
            }
        }
        Ok(())
    }
}
