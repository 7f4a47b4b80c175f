//! `/api/feed`.

use std::sync::Arc;

use axum::body::{Body, Bytes};
use axum::extract::{Extension, Request, State};
use axum::response::IntoResponse;
use futures::StreamExt;
use windlass_door::{Confirm, Reading};
use windlass_feed::Page;

use super::Shared;
use super::input::parameters;
use crate::auth::identify;
use crate::error::ApiResult;
use crate::listener::Connection;

/// A longer answer is put into words as its client takes it.
const CHUNK_BYTES: usize = 64 << 10;

pub(super) async fn follow(
    State(server): Shared,
    Extension(connection): Extension<Arc<Connection>>,
    request: Request,
) -> ApiResult {
    let (head, _) = request.into_parts();
    let caller = identify(&server.door, &head, Confirm::WhenReading).await?;
    let reading = Reading { door: server.door.clone(), caller, address: head.extensions.get().copied() }
        .for_statement();
    let page: ApiResult<Page> = async { Ok(reading.follow(&parameters(&head.uri)?).await?) }.await;
    if let Some(status) = page.as_ref().err().map(|refusal| refusal.status) {
        reading.check_token_after(status).await?;
    }
    let (page, mut done) = (Arc::new(page?), 0);
    super::stall::watch(&server.door.env, &connection, &page);
    let caught_up = if page.has_caught_up { "true" } else { "false" };
    let first = chunk(&page, &mut done);
    let left = page.lines(done).len();
    let body = match left {
        0 => Body::from(first.unwrap_or_default()),
        _ => {
            let chunks = first.into_iter().chain(std::iter::from_fn(move || chunk(&page, &mut done)));
            Body::from_stream(futures::stream::iter(chunks).then(move |chunk| {
                let reading = reading.clone();
                async move { reading.confirm_lately().await.map(|()| chunk).map_err(|it| it.message) }
            }))
        }
    };
    Ok(([("content-type", "application/jsonl"), (crate::api::CAUGHT_UP, caught_up)], body).into_response())
}

/// Text, with the page that has reserved the memory for it.
struct Chunk {
    text: Vec<u8>,
    _page: Arc<Page>,
}

impl AsRef<[u8]> for Chunk {
    fn as_ref(&self) -> &[u8] {
        &self.text
    }
}

/// Some of the lines after the first `done`.
fn chunk(page: &Arc<Page>, done: &mut usize) -> Option<Bytes> {
    let (mut out, mut lines) = (Vec::new(), page.lines(*done));
    while out.len() < CHUNK_BYTES
        && let Some(line) = lines.next()
    {
        line.write_json(&mut out);
        *done += 1;
    }
    (!out.is_empty()).then(|| Bytes::from_owner(Chunk { text: out, _page: page.clone() }))
}
