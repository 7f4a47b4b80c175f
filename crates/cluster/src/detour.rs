//! Passing a call through a third node, when only the link between its two ends is broken.

use std::sync::{Arc, Weak};

use bytes::Bytes;
use futures::future::BoxFuture;
use windlass_base::{Env, Reader, Writer};
use windlass_peer::{Address, CallError, Network, Service};

/// The last byte of a reply. What comes before it is the answer, or the reason why there is none.
const ANSWERED: u8 = 0;
const NOT_SENT: u8 = 1;
const LOST: u8 = 2;

/// Passes other nodes' calls on, each by its own link, so that none takes two detours.
pub(crate) fn serve(env: &Env, network: &Arc<dyn Network>) {
    let weak = Arc::downgrade(network);
    network.serve(env, Service::Detour, Arc::new(move |request| pass_on(weak.clone(), request)));
}

async fn pass_on(network: Weak<dyn Network>, request: Bytes) -> Bytes {
    let outcome = match network.upgrade().zip(unwrap(&request)) {
        Some((network, (to, service, body))) => network.call(&to, service, body).await,
        None => Err(CallError::NotSent("a peer cannot pass the request on".into())),
    };
    let (body, code) = match &outcome {
        Ok(reply) => (&reply[..], ANSWERED),
        Err(CallError::NotSent(why)) => (why.as_bytes(), NOT_SENT),
        Err(CallError::Lost(why)) => (why.as_bytes(), LOST),
    };
    [body, &[code]].concat().into()
}

fn unwrap(request: &Bytes) -> Option<(Address, Service, Bytes)> {
    let mut reader = Reader::new(request);
    let (to, code) = (reader.str().ok()?.into(), reader.u8().ok()?);
    let service = Service::ALL.into_iter().find(|it| *it as u8 == code && *it != Service::Detour)?;
    Some((to, service, request.slice_ref(reader.bytes().ok()?)))
}

/// Calls `to`, through `via` if there is one.
pub(crate) fn call_by<'a>(
    network: &'a dyn Network,
    via: Option<&'a Address>,
    to: &'a Address,
    service: Service,
    request: Bytes,
) -> BoxFuture<'a, Result<Bytes, CallError>> {
    match via {
        Some(via) => Box::pin(call(network, [via, to], service, request)),
        None => network.call(to, service, request),
    }
}

/// Calls `to` through `via`.
pub(crate) async fn call(
    network: &dyn Network,
    [via, to]: [&Address; 2],
    service: Service,
    request: Bytes,
) -> Result<Bytes, CallError> {
    let mut wrapped = Vec::new();
    wrapped.put_str(to);
    wrapped.push(service as u8);
    wrapped.put_bytes(&request);
    let reply = network.call(via, Service::Detour, wrapped.into()).await?;
    match reply.split_last() {
        Some((&ANSWERED, body)) => Ok(reply.slice_ref(body)),
        Some((&NOT_SENT, why)) => Err(CallError::NotSent(String::from_utf8_lossy(why).into())),
        other => Err(CallError::Lost(String::from_utf8_lossy(other.map_or(&[], |it| it.1)).into())),
    }
}
