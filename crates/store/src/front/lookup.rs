//! The store's end of a lookup channel: small gets from the catalog's group, which the client itself has
//! confirmed by a second replica. `windlass_blob::s3::lookup` is the other end.

use std::future::pending;
use std::io;
use std::sync::Arc;

use futures::{SinkExt, StreamExt};
use http::{Request, Response, StatusCode};
use hyper::body::Incoming;
use s3s::Body;
use tokio::runtime::Handle;
use tokio::time::timeout;
use windlass_blob::s3::lookup::wire::{self, Answer, Get, Reply};
use windlass_blob::s3::{Identity, KeyPair};

use super::opening::Opening;
use super::s3::version;
use super::{OPENING_TIMEOUT, download, status};
use crate::command::Object;
use crate::group::Group;
use crate::layout::{GroupId, ROOT_PREFIX};
use crate::metrics::METRICS;
use crate::router::Router;
use crate::{Args, MAX_DISK_THREADS};

pub struct Lookups {
    identities: Vec<Identity>,
    router: Arc<Router>,
    /// Has a thread of its own, so that a lookup never waits while megabytes of a put are copied and summed.
    runtime: Handle,
}

impl Lookups {
    pub fn start(args: &Args, router: &Arc<Router>) -> io::Result<Self> {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let runtime = runtime.enable_all().max_blocking_threads(MAX_DISK_THREADS).build()?;
        let handle = runtime.handle().clone();
        std::thread::Builder::new()
            .name("store-lookup".into())
            .spawn(move || runtime.block_on(pending::<()>()))?;
        let identities =
            Identity::all(wire::PROTOCOL, &KeyPair::all(&args.access_key, &args.secret_key), &args.bucket);
        Ok(Self { identities, router: router.clone(), runtime: handle })
    }

    /// Answers a request to open a channel.
    pub fn open(&self, request: Request<Incoming>) -> (Response<Body>, Option<Opening>) {
        if self.router.groups.get(GroupId::ROOT).is_none() {
            return (
                status::text(StatusCode::MISDIRECTED_REQUEST, "the catalog is elsewhere\n".into()),
                None,
            );
        }
        Opening::agree(request, wire::PROTOCOL)
    }

    /// Answers the frames on a channel until it closes.
    pub async fn serve(&self, opening: Opening) -> io::Result<()> {
        let catalog = self.router.groups.get(GroupId::ROOT).ok_or(io::ErrorKind::NotFound)?;
        let (stream, challenge) = opening.complete().await?;
        let mut frames = wire::frames(stream);
        let proof = timeout(OPENING_TIMEOUT, frames.next()).await?.transpose()?.unwrap_or_default();
        if !self.identities.iter().any(|it| it.is_proved(challenge.as_bytes(), &proof)) {
            return Err(io::Error::other("it has other keys, or names another bucket"));
        }
        let answer = async move {
            let mut gets = Vec::new();
            // The group's seat may pass to another process.
            while catalog.is_seated() {
                frames.send(reply(&catalog, &gets).await.encode()).await?;
                let Some(frame) = frames.next().await.transpose()? else { return Ok(()) };
                gets = wire::decode_gets(&frame).map_err(io::Error::other)?;
            }
            Ok(())
        };
        self.runtime.spawn(answer).await?
    }
}

async fn reply(catalog: &Group, gets: &[Get]) -> Reply {
    let standing = catalog.public_standing();
    // A client brings its gets to a follower only when the leader is late.
    if !standing.leads() && !gets.is_empty() {
        catalog.need_leader();
    }
    let (mut answers, mut room) = (Vec::new(), wire::MAX_BODY_BYTES);
    for get in gets.iter().filter(|_| standing.leads()) {
        let object = catalog.storage.applied.lock().state.object(&get.key).cloned();
        answers.push(match object {
            // Its absence from this group would say nothing.
            _ if !get.key.starts_with(ROOT_PREFIX) => Answer::Declined,
            None => Answer::Missing,
            Some(object) => read(catalog, &object, get, &mut room).await.unwrap_or(Answer::Declined),
        });
    }
    METRICS.lookups.inc_by(answers.len() as u64);
    Reply { standing, answers }
}

/// What was asked for of an object, if that is one piece that is here and fits in `room`.
async fn read(catalog: &Group, object: &Object, get: &Get, room: &mut usize) -> Option<Answer> {
    let range = get.range.clone().unwrap_or(0..object.meta.size);
    let [(chunk, range)] = download::pieces(object, &range).try_into().ok()?;
    *room = room.checked_sub(range.len())?;
    let body = catalog.storage.read(chunk, range).await?;
    METRICS.get_bytes.inc_by(body.len() as u64);
    let version = version(&object.meta);
    // To the second, as an S3 response has it.
    Some(Answer::Found { body, version, modified: (object.meta.modified / 1000 * 1_000_000_000) as i64 })
}
