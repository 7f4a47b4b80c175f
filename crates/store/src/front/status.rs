//! The pages that need no signature. None of them shows a key or its contents.

use std::sync::Arc;

use http::header::CONTENT_TYPE;
use http::{HeaderValue, Response, StatusCode};
use s3s::Body;

use crate::group::Group;
use crate::metrics::METRICS;
use crate::orders::RETIRED;
use crate::peer::{Disk, UNFOUNDED};
use crate::router::Router;

/// A bucket with one of these names could not be listed.
pub const RESERVED_NAMES: [&str; 3] = ["health", "ready", "metrics"];

pub fn text(status: StatusCode, text: String) -> Response<Body> {
    let mut response = Response::new(Body::from(text));
    *response.status_mut() = status;
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static("text/plain; charset=utf-8"));
    response
}

pub fn page(router: &Router, path: &str) -> Option<Response<Body>> {
    Some(match path {
        "/health" => text(StatusCode::OK, "OK\n".into()),
        "/ready" if router.is_ready() => text(StatusCode::OK, "OK\n".into()),
        "/ready" => text(StatusCode::SERVICE_UNAVAILABLE, why_not_ready(router)),
        "/metrics" => text(StatusCode::OK, METRICS.render(router)),
        _ => return None,
    })
}

fn why_not_ready(router: &Router) -> String {
    let peers = &router.peers;
    if peers.is_stopping() {
        return "draining\n".into();
    }
    if peers.is_retired(peers.me) {
        return format!("{RETIRED}; this process can be switched off\n");
    }
    if peers.disk() == Disk::Hung {
        return if peers.is_out_of_space() { "the disk is full\n" } else { "the disk is hung\n" }.into();
    }
    if let Some(why) = peers.dispute() {
        return format!("{why}\n");
    }
    if peers.waits_to_be_founded() {
        return format!("{UNFOUNDED}\n");
    }
    if let Some(trouble) = router.groups.all().iter().find_map(|group| group.trouble()) {
        return format!("in {trouble}\n");
    }
    if peers.has_joined(peers.me) && peers.waits_for_seats() {
        return "a loss is accepted only once most processes of every group in --peers are running\n".into();
    }
    if router.groups.all().iter().any(|group| group.doubts_map()) {
        return "making the map of directories again, which needs every group in --peers to be running, \
                and room for the keys that are merged\n"
            .into();
    }
    if router.groups.all().iter().any(|group| group.must_drop_revived()) {
        return "looking for deleted keys that the loss has brought back, which needs every group to be running\n"
            .into();
    }
    let absent = |group: Arc<Group>| {
        let witness = peers.change_of(group.id).filter(|_| !group.is_caught_up()).map(|change| change.from);
        group
            .replicas()
            .iter()
            .copied()
            .chain(witness)
            .filter(|slot| !peers.takes_part(*slot, group.id))
            .collect::<Vec<_>>()
    };
    let down: std::collections::BTreeSet<_> = router.groups.all().into_iter().flat_map(absent).collect();
    let name =
        |slot| peers.address(slot).unwrap_or_else(|| format!("process {slot}, which --peers must name"));
    let down: Vec<String> = down.into_iter().map(name).collect();
    if down.is_empty() { "catching up\n".into() } else { format!("waiting for {}\n", down.join(", ")) }
}
