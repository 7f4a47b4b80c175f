//! Checking an S3 request against each pair of keys that the store takes, of which a rotation has several.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use http::{Request, StatusCode};
use hyper::body::{Frame, Incoming, SizeHint};
use parking_lot::Mutex;
use s3s::auth::SimpleAuth;
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{Body, HttpError, HttpResponse};
use windlass_blob::s3::KeyPair;

use super::s3::Api;

/// s3s takes one secret for an access key, so there is a service for each pair.
pub struct Services(Vec<S3Service>);

impl Services {
    pub fn new(api: &Api, pairs: &[KeyPair]) -> Self {
        let service = |pair: &KeyPair| {
            let mut service = S3ServiceBuilder::new(api.clone());
            service.set_auth(SimpleAuth::from_single(pair.access.clone(), pair.secret.clone()));
            service.build()
        };
        Self(pairs.iter().map(service).collect())
    }

    pub async fn call(&self, request: Request<Incoming>) -> Result<HttpResponse, HttpError> {
        let (last, others) = self.0.split_last().expect("there is a pair of keys");
        if others.is_empty() {
            return last.call(request.map(Body::from)).await;
        }
        let (head, body) = request.into_parts();
        let body = SharedBody(Arc::new(Mutex::new(body)));
        let request = || Request::from_parts(head.clone(), Body::http_body(body.clone()));
        for service in others {
            // A signature is checked before any of the body is read.
            match service.call(request()).await {
                Ok(response) if response.status() == StatusCode::FORBIDDEN => {}
                answer => return answer,
            }
        }
        last.call(request()).await
    }
}

#[derive(Clone)]
struct SharedBody(Arc<Mutex<Incoming>>);

impl hyper::body::Body for SharedBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        Pin::new(&mut *self.0.lock()).poll_frame(cx)
    }

    fn is_end_stream(&self) -> bool {
        self.0.lock().is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.0.lock().size_hint()
    }
}
