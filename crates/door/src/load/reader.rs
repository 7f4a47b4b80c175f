//! Reading a load's next frame, within its memory.

use std::time::Instant;

use bytes::Bytes;
use futures::{Stream, StreamExt};
use tokio::task::yield_now;
use tokio::time::{sleep, timeout};
use windlass_frame::{Cutter, Frame};
use windlass_quota::{Pool, Quota};

use super::damage::refuse_damage;
use super::overwrites::Overwrites;
use super::{PATIENCE, PAUSES};
use crate::body::{Held, Limits, READ_TIMEOUT, Share};
use crate::{Door, Error, Result, StatusCode};

/// Of one load, if the node has as much for bodies.
const MAX_MEMORY_BYTES: usize = 256 << 20;

pub(super) struct Reader<'a, B> {
    door: &'a Door,
    share: &'a Share,
    body: B,
    cutter: Cutter,
    overwrites: Option<Overwrites>,
    /// All that is decoded is charged to it, so a body cannot take more by claiming more.
    quota: Quota,
    /// The most that this has had, of the node's memory for requests.
    held: Option<Held>,
    /// It has given a frame, which may be saved by now.
    has_begun: bool,
}

impl<'a, B: Stream<Item = Result<Bytes>> + Unpin> Reader<'a, B> {
    pub fn new(
        door: &'a Door,
        share: &'a Share,
        body: B,
        cutter: Cutter,
        overwrites: Option<Overwrites>,
    ) -> Self {
        let bytes = MAX_MEMORY_BYTES.min(share.all.limit());
        Self {
            door,
            share,
            body,
            cutter,
            overwrites,
            quota: Pool::new(bytes).quota(bytes),
            held: None,
            has_begun: false,
        }
    }

    /// `None` after the last.
    pub async fn next(&mut self) -> Result<Option<Frame>> {
        let door = self.door;
        let frame =
            tokio::select! { biased; why = door.loads.ended() => Err(why), frame = self.cleared() => frame }?;
        // From here on it holds two frames. If there is no room for that, it is refused while nothing is saved.
        if let Some(first) = frame.as_ref().filter(|_| !self.has_begun && !self.cutter.is_done()) {
            self.hold((self.bytes() + first.bytes() * 3 / 2).min(Limits::most_to_hold(self.share))).await?;
        }
        self.has_begun = true;
        Ok(frame)
    }

    /// The next frame that is known to overwrite nothing.
    async fn cleared(&mut self) -> Result<Option<Frame>> {
        loop {
            yield_now().await;
            if let Some(mut overwrites) = self.overwrites.take_if(|it| it.has_cleared()) {
                let take = move || overwrites.take_cleared().map(|frame| (frame, overwrites));
                let (frame, overwrites) = self.door.env.compute(take).await?;
                self.overwrites = Some(overwrites);
                return Ok(frame);
            }
            let frame = self.cut().await?;
            let Some(mut overwrites) = self.overwrites.take() else { return Ok(frame) };
            let (has_ended, is_last) = (frame.is_none(), frame.is_none() || self.cutter.is_done());
            let check = move || overwrites.check(frame, is_last).map(|frame| (frame, overwrites));
            let (frame, overwrites) = self.door.env.compute(check).await?;
            if !self.overwrites.insert(overwrites).has_cleared() && (frame.is_some() || has_ended) {
                return Ok(frame);
            }
        }
    }

    async fn cut(&mut self) -> Result<Option<Frame>> {
        loop {
            match self.step(Cutter::next_frame).await? {
                None if !self.cutter.has_ended() => {}
                frame => return Ok(frame),
            }
            let late =
                |_| Error::unavailable(format!("no more of the body has arrived for {READ_TIMEOUT:?}"));
            let bytes = timeout(READ_TIMEOUT, self.body.next()).await.map_err(late)?.transpose()?;
            self.step(|cutter| cutter.push(bytes.as_deref())).await?;
        }
    }

    async fn step<T>(&mut self, work: impl FnOnce(&mut Cutter) -> windlass_frame::Result<T>) -> Result<T> {
        let done = match refuse_damage(|| self.quota.run(|| work(&mut self.cutter)))? {
            Ok(Ok(done)) => done,
            Ok(Err(windlass_frame::Error::Invalid(why))) => return Err(Error::invalid(why)),
            Ok(Err(windlass_frame::Error::TooLarge(why))) => {
                return Err(Error::new(StatusCode::PAYLOAD_TOO_LARGE, why));
            }
            Err(_) => return Err(self.too_large()),
        };
        self.hold(self.bytes()).await.map(|()| done)
    }

    fn bytes(&self) -> usize {
        self.quota.used() + self.overwrites.as_ref().map_or(0, Overwrites::bytes)
    }

    async fn hold(&mut self, bytes: usize) -> Result<()> {
        if bytes > Limits::most_to_hold(self.share) {
            return Err(self.too_large());
        }
        let (began, mut pauses) = (Instant::now(), PAUSES);
        loop {
            match self.door.bodies.hold(&mut self.held, bytes, self.share) {
                Err(_) if self.has_begun && began.elapsed() < PATIENCE => {
                    sleep(pauses.next_pause(&self.door.env)).await
                }
                outcome => return Ok(outcome?),
            }
        }
    }

    fn too_large(&self) -> Error {
        let why = format!(
            "decoding takes over {} MiB of memory: send smaller batches or row groups",
            self.quota.limit() >> 20
        );
        Error::new(StatusCode::PAYLOAD_TOO_LARGE, why)
    }
}
