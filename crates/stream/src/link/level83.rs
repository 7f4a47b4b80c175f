//! Acting on a writer's silence in a cluster that has no liveness service yet.
//!
//! Nothing is sent while all is well. A node whose call is overdue pings the writer, and then appeals to a peer. If
//! the peer gets an answer, calls go through it for a while. If not, the peer takes the stream over. So it takes two
//! nodes that can reach each other to end a generation, and one that is cut off ends none.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, timeout};
use windlass_base::StreamId;
use windlass_catalog::wire::Wire;

use super::{HELPERS, ask};
use crate::message::{Ask, Reply};
use crate::streams::Node;
use crate::succession::{self, ended};

/// How long calls go through a peer before the writer is tried again.
const DETOUR: Duration = Duration::from_secs(5);
/// How long each peer has for its seal and its commit.
const APPEAL_PATIENCE: Duration = Duration::from_millis(700);

impl Node {
    /// Looks into a writer's silence, unless this node or the liveness service is doing so already.
    pub(super) fn suspect(self: &Arc<Self>, id: (StreamId, u64)) {
        if !self.network.is_judged()
            && !self.links.with(id.0, |link| std::mem::replace(&mut link.investigating, true))
        {
            let node = self.clone();
            self.env.spawn(async move {
                tokio::select! { biased; () = ended(&node, id) => {}, () = node.investigate(id) => {} }
                node.links.with(id.0, |link| link.investigating = false);
            });
        }
    }

    async fn investigate(self: &Arc<Self>, id: (StreamId, u64)) {
        let (catalog, patience, began) =
            (self.log.current(), self.links.patience(id.0, &self.env), Some(Instant::now()));
        let Some(stream) = catalog.stream(id.0) else { return };
        let writer = stream.writer();
        if writer == self.me || catalog.member(writer).is_none() {
            return;
        }
        if self.ping(&catalog, stream, patience).await.is_some() {
            return self.links.with(id.0, |link| (link.heard, link.detour) = (Some(Instant::now()), None));
        }
        // Any other reply is as good, and the ping may be queued behind many.
        if self.links.with(id.0, |link| link.heard > began) {
            return;
        }
        let settled = self.links.settled(id.0);
        let others = catalog.possible_writers().into_iter().map(|member| member.incarnation);
        let helpers: Vec<_> = others.filter(|&it| it != self.me && it != writer).take(HELPERS).collect();
        if helpers.is_empty() {
            self.hear_appeal(id, settled).await;
        }
        for helper in helpers {
            let reply = if catalog.is_unfit_writer(helper) && !catalog.is_unfit_writer(self.me) {
                // An appeal would make it the writer, so it is only a witness.
                let ping = || ask(&catalog, stream, Ask::Ping, 0);
                let passed_on = timeout(patience, self.send_by(&catalog, stream, Some(helper), ping())).await;
                let Ok(Ok(reply)) = passed_on else {
                    if let Ok(Ok(_)) = timeout(APPEAL_PATIENCE, self.send_to(&catalog, helper, ping())).await
                    {
                        self.hear_appeal(id, settled).await;
                        return;
                    }
                    continue;
                };
                reply
            } else {
                let appeal =
                    self.send_to(&catalog, helper, ask(&catalog, stream, Ask::Appeal { settled }, 0));
                let Ok(Ok(reply)) = timeout(patience + APPEAL_PATIENCE, appeal).await else { continue };
                reply
            };
            match Reply::decode(&reply) {
                Ok(Reply::Alive { .. }) => {
                    return self
                        .links
                        .with(id.0, |link| link.detour = Some((id.1, helper, Instant::now() + DETOUR)));
                }
                Ok(Reply::Elsewhere(sequence)) => return drop(self.log.catch_up(sequence).await),
                _ => {}
            }
        }
    }

    /// Tries a writer on another node's behalf, and takes its place if it is silent here too.
    pub async fn hear_appeal(self: &Arc<Self>, id: (StreamId, u64), settled: u64) -> Reply<'static> {
        let (catalog, began) = (self.log.current(), Some(Instant::now()));
        if let Some(stream) = catalog.stream(id.0).filter(|_| succession::is_open(&catalog, id)) {
            let load = self.ping(&catalog, stream, self.links.patience(id.0, &self.env)).await;
            if load.is_some()
                || self.links.with(id.0, |link| link.heard > began && link.helper(id.1).is_none())
            {
                return Reply::Alive { load_percent: load.unwrap_or(0) };
            }
            // A task of its own, so that a seal is not left without its commit.
            let (node, settled) = (self.clone(), settled.max(self.links.settled(id.0)));
            let _ = self.env.spawn(async move { succession::take_over(&node, id, settled).await }).await;
            // Its other streams would each be found silent in turn.
            for other in catalog.streams().filter(|it| it.writer() == stream.writer() && it.id != id.0) {
                let (node, id) = (self.clone(), (other.id, other.current().number));
                self.env
                    .spawn(async move { succession::take_over(&node, id, node.links.settled(id.0)).await });
            }
        }
        Reply::Elsewhere(self.log.current().sequence())
    }
}
