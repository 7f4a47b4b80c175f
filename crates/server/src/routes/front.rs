//! What every request passes through. Writes and SQL go straight to their handlers, and the rest to the router.

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};

use axum::Router;
use axum::body::{Body, Bytes, HttpBody};
use axum::http::{HeaderValue, Method, Request, StatusCode, Version, header};
use axum::response::Response;
use hyper::body::{Frame, Incoming};
use tower::ServiceExt;
use windlass_door::slots::{Occupant, Order};
use windlass_door::{Meter, Visit};

use super::write::Api;
use super::{legacy, query, visits, write, write_table};
use crate::Server;
use crate::body::Sent;
use crate::listener::Exchange;

#[derive(Clone)]
pub(crate) struct Routes(Arc<(Arc<Server>, Router)>);

impl Routes {
    pub fn new(server: Arc<Server>) -> Self {
        Self(Arc::new((server.clone(), super::router(server))))
    }

    /// Whether a request can undo nothing that its client has sent since. A write sees to that itself, and a statement says if
    /// it turns out to be a change.
    pub fn is_harmless(request: &Request<Incoming>) -> bool {
        let path = request.uri().path();
        Api::at(path).is_some()
            || [query::PATH, query::INFLUXQL_PATH, legacy::PATH, write_table::PATH].contains(&path)
            || request.method() == Method::GET
    }

    pub fn answer(
        &self,
        request: Request<Incoming>,
        exchange: Exchange,
    ) -> impl Future<Output = Response> + use<> {
        let routes = self.0.clone();
        let (mut head, body) = request.into_parts();
        let body = Sent::new(&routes.0.door.env, &head.headers, body, &exchange.connection);
        // Boxed, because a connection would otherwise keep the room for it while it is idle.
        Box::pin(async move {
            let (server, router) = &*routes;
            let meter = Meter::default();
            let api = Api::of(&head);
            let client = server.door.proxies.client_of(exchange.connection.client, &head.headers);
            let visit =
                if api.is_some() { Visit::default() } else { visits::begin(&server.door, &head, client) };
            let mut response = if let Some(api) = api {
                meter
                    .run(pin!(write::respond(&server.door, api, (&head, client), body, &exchange, &meter)))
                    .await
            } else if write_table::is_for(&head) {
                Box::pin(visit.during(write_table::respond(&server.door, &head, body, &exchange))).await
            } else {
                head.extensions.insert(client);
                let is_sql =
                    head.uri.path() == query::PATH && matches!(head.method, Method::GET | Method::POST);
                if !is_sql {
                    head.extensions.insert(exchange.connection.clone());
                }
                let request = Request::from_parts(head, Body::new(body));
                if is_sql {
                    meter
                        .run(Box::pin(visit.during(query::sql(
                            server.clone(),
                            request,
                            &exchange.connection,
                        ))))
                        .await
                } else {
                    let Ok(response) =
                        meter.run(Box::pin(visit.during(router.clone().oneshot(request)))).await;
                    response
                }
            };
            visit.end(response.status());
            // A browser would keep answers on its disk after their reader has signed out.
            if response.status() != StatusCode::NO_CONTENT {
                response
                    .headers_mut()
                    .entry(header::CACHE_CONTROL)
                    .or_insert(HeaderValue::from_static("no-store"));
            }
            // Moves clients off their kept-alive connections while that is harmless. Closing an idle connection
            // later would race with its next request.
            let (door, connection) = (&server.door, &exchange.connection);
            let is_shunned = door.node.session().is_some_and(|it| it.why_shunned().is_some());
            let should_move =
                api.is_some() && (!door.node.is_ready() || connection.has_stayed_enough(&door.spread));
            if exchange.version >= Version::HTTP_2 {
                if should_move {
                    connection.order(Order::Finish);
                }
            } else if should_move || door.is_draining() || is_shunned || !connection.has_room(&door.slots) {
                response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
            }
            if response.body().size_hint().exact().is_some() {
                return response;
            }
            exchange.stream();
            response.map(|body| Body::new(Streamed { body, meter, _exchange: exchange }))
        })
    }
}

/// An answer that is still being computed while it goes out.
struct Streamed {
    body: Body,
    meter: Meter,
    _exchange: Exchange,
}

impl HttpBody for Streamed {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let Self { body, meter, .. } = self.get_mut();
        meter.count(|| Pin::new(body).poll_frame(context))
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }
}
