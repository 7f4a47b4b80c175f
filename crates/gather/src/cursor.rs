//! One scan of one tenure, page by page.

use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use tokio::time::{sleep, timeout};
use windlass_base::Incarnation;
use windlass_catalog::Member;
use windlass_peer::{Address, Service};
use windlass_scan::Frame;

use crate::choice::Load;
use crate::failover::BUSY;
use crate::message::{CURSOR_LIFETIME, CursorId, HEARTBEAT, Page, Reply, Request};
use crate::{Error, Frames, Handover, Reader};

/// How long a reply may take: the owner's heartbeat, and time for a page to cross a slow network.
pub(crate) const REPLY_PATIENCE: Duration = HEARTBEAT.saturating_add(Duration::from_secs(4));
/// How often a page after the first is asked for. Its snapshot exists on one node only.
const MAX_TRIES: u32 = 3;
const RESEND_AFTER: Duration = Duration::from_millis(50);
const LAST_PAGE_PATIENCE: Duration = Duration::from_millis(250);

/// Why there is no page.
pub(crate) enum Setback {
    /// A new scan, perhaps of a new owner, may work.
    Passing(String),
    Final(Error),
    /// As [`Reply::Heavy`].
    Heavy(Vec<i64>),
}

/// A cursor at an owner. Dropping this closes it.
pub(crate) struct Cursor {
    reader: Reader,
    owner: Incarnation,
    address: Address,
    id: CursorId,
    next_page: u64,
    /// Whether the owner may have it open.
    open: bool,
    /// If the owner is this node.
    handover: Option<Handover>,
    /// For a heavy scan.
    pub load: Option<Load>,
}

impl Cursor {
    /// Sends a request that opens the cursor `id`, and waits for its first page.
    pub async fn open(
        reader: &Reader,
        at: &Member,
        id: CursorId,
        open: Request,
    ) -> Result<(Self, Page), Setback> {
        let (owner, address) = (at.incarnation, at.peer_address.as_str().into());
        let handover = reader.handover.as_ref().filter(|_| reader.log.incarnation() == owner).cloned();
        handover.iter().for_each(|handover| handover.expect(id));
        let mut cursor = Self {
            reader: reader.clone(),
            owner,
            address,
            id,
            next_page: 0,
            open: true,
            handover,
            load: None,
        };
        let reply = cursor.call(open.encode()).await?;
        // An owner closes a cursor whose first reply is its last.
        cursor.open = matches!(reply, Reply::Working | Reply::Page(Page { last: false, .. }));
        cursor.next_page = 1;
        let page = match cursor.interpret(reply).await? {
            Some(page) => page,
            None => cursor.next().await?,
        };
        Ok((cursor, page))
    }

    /// The frames from `first` on. Once one has been handed out, the scan cannot start again elsewhere.
    pub fn frames(self, first: Page) -> Frames {
        // A scan that is over, and has left no frame to be handed over, is spared the large future that asks for pages.
        match first.last && (first.frame.is_some() || self.handover.is_none()) {
            true => stream::iter(first.frame.map(Ok)).boxed(),
            false => self.page_by_page(first).boxed(),
        }
    }

    fn page_by_page(self, first: Page) -> impl Stream<Item = Result<Frame, Error>> + Send {
        let run = first.run;
        stream::try_unfold((Some(self), Some(first)), move |(mut cursor, mut first)| async move {
            while let Some(open) = &mut cursor {
                let page = match first.take() {
                    Some(page) => page,
                    None => open.next().await.map_err(|setback| match setback {
                        Setback::Passing(reason) => Error::Unavailable(format!("a scan broke off: {reason}")),
                        Setback::Final(error) => error,
                        Setback::Heavy(_) => wrong_reply(),
                    })?,
                };
                let left =
                    open.handover.as_ref().filter(|_| page.frame.is_none()).and_then(|it| it.take(open.id));
                if page.run != run || left.as_ref().is_some_and(|left| left.0 != run) {
                    return Err(Error::Unavailable("a scan broke off: its owner started it again".into()));
                }
                cursor.take_if(|_| page.last);
                if let Some(frame) = page.frame.or(left.map(|left| left.1)) {
                    return Ok(Some((frame, (cursor, None))));
                }
            }
            Ok(None)
        })
    }

    async fn next(&mut self) -> Result<Page, Setback> {
        let mut tries = 0;
        loop {
            tries += 1;
            match self.call(Request::Next { cursor: self.id, page: self.next_page }.encode()).await {
                Ok(reply) => {
                    (self.next_page, tries) = (self.next_page + 1, 0);
                    if let Some(page) = self.interpret(reply).await? {
                        return Ok(page);
                    }
                }
                Err(Setback::Passing(_)) if tries < MAX_TRIES && !self.owner_has_departed() => {
                    sleep(RESEND_AFTER).await;
                }
                Err(setback) => return Err(setback),
            }
        }
    }

    fn owner_has_departed(&self) -> bool {
        self.reader.log.current().has_departed(self.owner)
    }

    async fn call(&self, request: Bytes) -> Result<Reply, Setback> {
        let call = timeout(REPLY_PATIENCE, self.reader.network.call(&self.address, Service::Scan, request));
        let mut topology = self.reader.log.subscribe_topology();
        let departed = async {
            let has_departed = topology.wait_for(|catalog| catalog.has_departed(self.owner)).await.is_ok();
            // An owner leaves once it has sent its last page, and word of that can overtake the page.
            if self.next_page > 0 {
                sleep(LAST_PAGE_PATIENCE).await;
            }
            has_departed
        };
        let reply = tokio::select! {
            biased;
            reply = call => reply.map_err(|_| "its owner does not answer".to_owned()),
            true = departed => Err("its owner has left the cluster".to_owned()),
        };
        let reply =
            reply.and_then(|reply| reply.map_err(|error| error.to_string())).map_err(Setback::Passing)?;
        Reply::decode(&reply).map_err(|error| Setback::Passing(error.to_string()))
    }

    /// `None` if the owner is still working.
    async fn interpret(&self, reply: Reply) -> Result<Option<Page>, Setback> {
        Err(match reply {
            Reply::Page(page) => return Ok(Some(page)),
            Reply::Working => return Ok(None),
            Reply::Moved(sequence) => {
                let _ = timeout(HEARTBEAT, self.reader.log.catch_up(sequence)).await;
                Setback::Passing("it is being moved".into())
            }
            Reply::Busy => Setback::Passing(BUSY.into()),
            Reply::Gone => Setback::Passing("its owner no longer knows the scan".into()),
            Reply::Retry(reason) => Setback::Passing(reason),
            Reply::Heavy { cuts } => Setback::Heavy(cuts),
            Reply::Segments(_) | Reply::Purged | Reply::Released | Reply::StillReading { .. } => {
                Setback::Final(wrong_reply())
            }
            Reply::Dropped => Setback::Final(Error::Dropped),
            Reply::Failed(reason) => Setback::Final(Error::Failed(reason)),
        })
    }
}

pub(crate) fn wrong_reply() -> Error {
    Error::Failed("an owner gave the wrong reply".into())
}

impl Drop for Cursor {
    fn drop(&mut self) {
        self.handover.iter().for_each(|handover| handover.forget(self.id));
        if self.open {
            let (reader, owner, address) = (self.reader.clone(), self.owner, self.address.clone());
            let close = Request::Close { cursor: self.id }.encode();
            // An owner that does not hear of it keeps the scan's place and snapshot from others.
            self.reader.env.spawn(timeout(CURSOR_LIFETIME, async move {
                let call =
                    || timeout(REPLY_PATIENCE, reader.network.call(&address, Service::Scan, close.clone()));
                while !matches!(call().await, Ok(Ok(_))) && !reader.log.current().has_departed(owner) {
                    sleep(reader.env.jitter(HEARTBEAT)).await;
                }
            }));
        }
    }
}
