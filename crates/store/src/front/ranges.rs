//! Many ranges in one get. No leader is asked, so an answer may be out of date, and the client must check it.

use std::sync::Arc;

use bytes::Bytes;
use http::HeaderValue;
use s3s::dto::GetObjectOutput;
use s3s::{Body, S3Response, S3Result, s3_error};
use windlass_blob::s3::ranges::{self, Wanted};

use super::download::pieces;
use crate::group::Group;
use crate::group::storage::blocking;
use crate::metrics::METRICS;
use crate::peer::Disk;
use crate::router::Router;

pub async fn get(router: &Router, header: &HeaderValue) -> S3Result<S3Response<GetObjectOutput>> {
    let wanted = header.to_str().ok().and_then(ranges::decode);
    let wanted = wanted.ok_or_else(|| s3_error!(InvalidArgument, "{} is malformed", ranges::HEADER))?;
    let groups = if router.peers.disk() == Disk::Well { router.groups.all() } else { Vec::new() };
    let body = blocking(move || {
        let mut body = Vec::new();
        for wanted in &wanted {
            let room = ranges::MAX_BYTES.saturating_sub(body.len() as u64);
            let fits = wanted.1.end - wanted.1.start <= room;
            ranges::put(&mut body, &fits.then(|| read(&groups, wanted)).flatten().unwrap_or_default());
        }
        Bytes::from(body)
    });
    let body = body.await;
    METRICS.get_bytes.inc_by(body.len() as u64);
    let content_length = Some(body.len() as i64);
    let mut response = S3Response::new(GetObjectOutput {
        content_length,
        body: Some(Body::from(body).into()),
        ..Default::default()
    });
    response.headers.insert(ranges::HEADER, HeaderValue::from_static("1"));
    Ok(response)
}

fn read(groups: &[Arc<Group>], (key, range): &Wanted) -> Option<Vec<Bytes>> {
    groups.iter().find_map(|group| {
        let pieces = pieces(group.storage.applied.lock().state.object(key)?, range);
        pieces.into_iter().map(|(chunk, range)| group.storage.read_blocking(chunk, range)).collect()
    })
}
