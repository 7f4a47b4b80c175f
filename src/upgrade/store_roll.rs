//! The order in which a roll restarts the store's processes, however that is done.

use std::time::Duration;

use anyhow::{Result, bail};
use tokio::time::sleep;

use super::restart::Release;

pub trait StoreProcess {
    async fn until_ready(&self) -> Result<()>;
    /// Returns once it is ready again. An [`Untouched`] error is no fault of the release.
    async fn restart(&self, release: Release) -> Result<()>;
    /// Whether it has been restarted into the new release, by this command or an earlier one.
    async fn is_on_trial(&self) -> bool;
    /// How it ended, if it died while it was on trial.
    async fn crash(&self) -> Option<String>;
}

/// Why a process did not get the release.
#[derive(Debug)]
pub struct Untouched(pub String);

impl std::fmt::Display for Untouched {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        out.write_str(&self.0)
    }
}

/// Returns the release's fault if it has one, and then the processes have gone back. An error is no fault of the release.
/// Each process is watched while the later ones restart, and the last for `watch`.
pub async fn roll_stores<P: StoreProcess>(
    stores: &[P],
    watch: Duration,
    mut restart: impl AsyncFnMut(&P, Release) -> Result<()>,
) -> Result<Option<String>> {
    for (index, store) in stores.iter().enumerate() {
        let (tried, untried) = (&stores[..index], &stores[index + 1..]);
        until_ready(&stores[index..]).await?;
        let trial = async {
            until_ready(tried).await?;
            restart(store, Release::New).await?;
            if untried.is_empty() {
                sleep(watch).await;
            }
            until_ready(&stores[..=index]).await?;
            for store in stores {
                if let Some(crash) = store.crash().await {
                    bail!("{crash}");
                }
            }
            Ok(())
        };
        match trial.await {
            Ok(()) => {}
            Err(error) if error.is::<Untouched>() => return Err(error),
            Err(fault) => {
                let undone = turn_back(stores, restart)
                    .await
                    .err()
                    .map(|it| format!("\nbut turning back failed: {it:#}"));
                return Ok(Some(format!("{fault:#}{}", undone.unwrap_or_default())));
            }
        }
    }
    Ok(None)
}

async fn turn_back<P: StoreProcess>(
    stores: &[P],
    mut restart: impl AsyncFnMut(&P, Release) -> Result<()>,
) -> Result<()> {
    for (index, store) in stores.iter().enumerate().rev() {
        if store.is_on_trial().await {
            until_ready(&stores[..index]).await?;
            until_ready(&stores[index + 1..]).await?;
            restart(store, Release::Earlier).await?;
        }
    }
    Ok(())
}

/// Stopping a store process while another is behind would stop the store.
async fn until_ready(stores: &[impl StoreProcess]) -> Result<()> {
    for store in stores {
        store.until_ready().await?;
    }
    Ok(())
}
