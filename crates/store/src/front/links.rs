//! The answering end of a link from another store process.

use std::io;
use std::sync::Arc;

use crate::layout::Slot;
use crate::peer::Sender;
use crate::peer::link::Link;
use crate::peer::message::{Reply, Request};
use crate::roster::Generation;
use crate::router::Router;

type Received = (Generation, Request);

struct Caller {
    router: Arc<Router>,
    link: Link,
    slot: Slot,
}

/// Answers the requests on a link until it closes. While it brings a group's entries, it is served by the thread that
/// writes them.
pub async fn serve(router: Arc<Router>, link: Link, slot: Slot) -> io::Result<()> {
    let mut caller = Caller { router, link, slot };
    let mut next: Received = caller.link.receive().await?;
    loop {
        let feeds = next.1.feeds();
        let Some(group) = feeds.and_then(|group| caller.router.groups.get(group)) else {
            next = caller.answer(next).await?;
            continue;
        };
        let feed = async move {
            while next.1.feeds() == feeds {
                next = caller.answer(next).await?;
            }
            io::Result::Ok((caller, next))
        };
        let fed = group.storage.log.lock().writer.thread.spawn(feed);
        drop(group);
        (caller, next) = fed.await??;
    }
}

impl Caller {
    /// Answers one request, and returns the next.
    async fn answer(&mut self, (generation, request): Received) -> io::Result<Received> {
        let Router { peers, groups, .. } = &*self.router;
        let sender = Sender { slot: self.slot, generation, run: self.link.run };
        let answer = |group, message| async move {
            match groups.get_even_former(group) {
                Some(group) => group.answer(sender, message).await,
                None => Reply::Declined,
            }
        };
        let reply = peers.answer(sender, request, answer).await;
        let is_large = reply.1.holds_a_state();
        self.link.send_message(reply, is_large).await?;
        self.link.receive().await
    }
}
