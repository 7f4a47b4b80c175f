//! From a new connection to a session: TLS, the token and the database.

use std::net::SocketAddr;
use std::sync::Arc;

use futures::FutureExt;
use pgwire::messages::PgWireFrontendMessage as Sent;
use pgwire::messages::startup::{
    Authentication, BackendKeyData, GssEncRequest, NegotiateProtocolVersion, SecretKey, SslRequest, Startup,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use windlass_door::slots::Wait;
use windlass_door::{Activity, Caller, Confirm, Door, Entry, Reading, StatusCode};
use windlass_sql::Source;

use crate::Postgres;
use crate::error::{Error, Result};
use crate::presence::Presence;
use crate::session::Session;
use crate::settings::Settings;
use crate::socket::Socket;
use crate::wire::{Inbox, Outbox, decode};

/// Of a message from somebody who has shown no token yet.
const MAX_GREETING_BYTES: usize = 10_000;
/// As much as HTTP's headers may have, so that a token which works there works here.
const MAX_TOKEN_BYTES: usize = windlass_door::slots::CONNECTION_BUFFER_BYTES;
/// The first byte of a client that begins with TLS at once.
const TLS_HANDSHAKE: u8 = 0x16;
const VERSION_3_0: i32 = 3 << 16;

pub(crate) async fn converse(
    service: &Postgres,
    presence: &Arc<Presence>,
    stream: TcpStream,
    client: SocketAddr,
) -> Result {
    let waiting = presence.waits(Wait::Silent);
    let (mut inbox, mut outbox, is_secure) = unless_ended(presence, secure(service, stream)).await?;
    let is_private = is_secure || client.ip().to_canonical().is_loopback();
    let greeted =
        unless_ended(presence, greet(service, presence, (&mut inbox, &mut outbox), client, is_private)).await;
    drop(waiting);
    let served = async {
        let Some((caller, settings)) = greeted? else { return Ok(()) };
        let registered = service.register.add(presence, &caller);
        let (process, secret) = registered.key;
        outbox.put(Authentication::Ok)?;
        outbox.put(BackendKeyData::new(process, SecretKey::I32(secret)))?;
        let reading = Reading { door: service.door.clone(), caller, address: Some(client) };
        let settings = Settings { process, ..settings };
        let room = service.rooms.of(reading.origin().token.map(|token| token.name.clone()));
        Session::new(reading, settings, presence, &mut outbox, &room, &service.described)
            .run(&mut inbox)
            .await
    };
    match served.await {
        Ok(()) => Ok(()),
        Err(why) => outbox.close(presence, &why).await.and(Err(why)),
    }
}

async fn unless_ended<T>(presence: &Presence, work: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::select! {
        // Boxed, so that a session does not carry the room for it.
        outcome = Box::pin(work) => outcome,
        why = presence.ended(false) => Err(why),
    }
}

/// Answers the requests for encryption. No byte after one is read in clear, so none can pass for part of the session.
async fn secure(service: &Postgres, mut stream: TcpStream) -> Result<(Inbox, Outbox, bool)> {
    let mut head = [0; 8];
    stream.peek(&mut head[..1]).await?;
    let mut tls = service.tls.as_ref().filter(|_| head[0] == TLS_HANDSHAKE);
    loop {
        if let Some(tls) = tls {
            let (read, write) = stream.into_split();
            let socket = Socket::new(read);
            let watched = socket.clone();
            let has_left = move || watched.closed().now_or_never().is_some();
            let (read, write) =
                tokio::io::split(tls.accept(tokio::io::join(socket.clone(), write), has_left).await?);
            return Ok((Inbox::new(read, socket, &[]), Outbox::new(write), true));
        }
        stream.read_exact(&mut head).await?;
        if SslRequest::is_ssl_request_packet(&head) {
            tls = service.tls.as_ref();
        } else if !GssEncRequest::is_gss_enc_request_packet(&head) {
            let (read, write) = stream.into_split();
            let socket = Socket::new(read);
            return Ok((Inbox::new(socket.clone(), socket, &head), Outbox::new(write), false));
        }
        stream.write_all(if tls.is_some() { b"S" } else { b"N" }).await?;
    }
}

/// `None` for a connection that has come only to cancel another's query.
async fn greet(
    service: &Postgres,
    presence: &Presence,
    (inbox, outbox): (&mut Inbox, &mut Outbox),
    client: SocketAddr,
    is_private: bool,
) -> Result<Option<(Caller, Settings)>> {
    let room = service.rooms.of(None);
    let first = decode(inbox.frame(false, MAX_GREETING_BYTES, &room).await?, true)?;
    let Startup { protocol_number_minor, mut parameters, .. } = match first {
        Sent::Startup(startup) => startup,
        Sent::CancelRequest(request) if let SecretKey::I32(secret) = request.secret_key => {
            service.register.cancel((request.pid, secret));
            return Ok(None);
        }
        _ => return Err(Error::violation("the first message must begin a session")),
    };
    let visit =
        service.door.log.visit(Some(client), || Entry::new(Activity::SignIn, "sign in", crate::PROTOCOL));
    if !is_private {
        let message = "a token may cross a network only in TLS: connect with sslmode=verify-full";
        visit.note(|entry| entry.fail(StatusCode::UNAUTHORIZED, message));
        return Err(Error::new("28000", message));
    }
    let extensions: Vec<_> =
        parameters.extract_if(.., |name, _| name.starts_with("_pq_.")).map(|it| it.0).collect();
    if protocol_number_minor > 0 || !extensions.is_empty() {
        outbox.put(NegotiateProtocolVersion::new(VERSION_3_0, extensions))?;
    }
    let settings = Settings::at_startup(parameters)?;
    // Only a token's hash is stored, which SCRAM cannot work from.
    outbox.put(Authentication::CleartextPassword)?;
    outbox.flush(presence).await?;
    // The library reads none of over 10,000 bytes.
    let message = inbox.frame(true, MAX_TOKEN_BYTES, &room).await?;
    let [b'p', _, _, _, _, password @ .., 0] = &message[..] else {
        return Err(Error::violation("send a token as the password"));
    };
    let let_in = async {
        let caller = service.door.identify(Some(password), Confirm::Now).await?;
        check_database(&service.door, &caller, &settings.database).await.map(|()| caller)
    };
    visit.note(|entry| entry.database = Entry::text(&settings.database));
    let caller = visit.around(let_in, Error::for_log).await?;
    Ok(Some((caller, settings)))
}

/// Nobody is refused on the word of a catalog that may be old.
async fn check_database(door: &Door, caller: &Caller, name: &str) -> Result {
    let session = door.session().await?;
    let check = |catalog: &_| {
        let rights = caller.confirm(&session, catalog)?;
        rights.check_write(name).or_else(|_| rights.check_read(name))?;
        catalog.database_meant(name).ok_or_else(|| windlass_sql::Error::DatabaseNotFound(name.into()))?;
        Ok(())
    };
    if check(&session.log.current()).is_ok() { Ok(()) } else { check(&door.fresh().await?.1) }
}
