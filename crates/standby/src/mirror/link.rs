//! Calling the primary.

use std::time::Duration;

use tokio::time::sleep;
use windlass_blob::RESTORED_KEY;

use super::Mirror;
use super::copy::TRANSFER_PATIENCE;
use crate::message::{Reply, Request};
use crate::primary::FULL;
use crate::{Error, Result};

/// A node that has a call in hand is asked this often whether it runs, and has this long to say so.
const PING_EVERY: Duration = Duration::from_millis(500);
const PING_PATIENCE: Duration = Duration::from_secs(2);
/// How many of the primary's nodes are tried before it is looked for by its URLs.
const TRIED: usize = 3;

impl Mirror {
    /// Waits for as long as the node shows signs of life.
    pub(super) async fn call_patiently(&self, to: &str, request: &Request) -> Result<Reply> {
        let silent = async {
            loop {
                sleep(PING_EVERY).await;
                self.site.call(to, &Request::Report, PING_PATIENCE).await?;
            }
        };
        tokio::select! {
            biased;
            reply = self.site.call(to, request, TRANSFER_PATIENCE) => reply,
            silent = silent => silent,
        }
    }

    pub(super) async fn ask_primary(&self, request: &Request) -> Result<Reply> {
        let mut source = self.standing(|it| it.source.clone());
        let first = self.env.random() as usize % source.addresses.len().max(1);
        source.addresses.rotate_left(first);
        let mut failure = None;
        for address in source.addresses.iter().take(TRIED) {
            match self.call_patiently(address, request).await {
                Err(Error::Unavailable(why)) if why != FULL => failure = Some(Error::Unavailable(why)),
                answer => return answer,
            }
        }
        // Its nodes may all have moved.
        source.urls.truncate(TRIED);
        // After a rejoin that setting may name a deposed primary, which only a cut would show up.
        if self.standing(|it| it.shown.is_some()) || self.site.bucket.get(RESTORED_KEY).await?.is_none() {
            source.urls.extend_from_slice(&self.site.config.standby_of);
        }
        match self.site.discover(&source.urls).await {
            Ok(contact) => self.call_patiently(&contact.peer_address, request).await,
            Err(error) => Err(failure.unwrap_or(error)),
        }
    }
}
