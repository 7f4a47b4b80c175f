//! A connection that has shown its token: one message at a time, until the client or the node ends it.

mod commands;
mod copy;
mod declared;
mod extended;
mod pooled;
mod queries;

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;
use std::time::{Duration, Instant};

use bytes::BytesMut;
use pgwire::messages::PgWireFrontendMessage as Sent;
use pgwire::messages::response::{CommandComplete, EmptyQueryResponse, ReadyForQuery, TransactionStatus};
use pgwire::messages::startup::ParameterStatus;
use tokio::sync::mpsc;
use windlass_base::{Budget, HashMap};
use windlass_door::slots::Wait;
use windlass_door::{Kind, Meter, Reading};

use self::commands::Transaction;
use self::extended::{Portal, Prepared};
use crate::described::Described;
use crate::error::{Error, Result};
use crate::lexer::statements;
use crate::presence::Presence;
use crate::room::Room;
use crate::settings::Settings;
use crate::wire::{Inbox, MAX_MESSAGE_BYTES, Outbox, decode};

/// For the prepared statements and portals of one connection.
const MAX_KEPT_BYTES: usize = 8 << 20;

/// A session lets other tasks run once its messages have taken this long.
const TIME_SLICE: Duration = Duration::from_millis(1);

pub(crate) struct Session<'a> {
    reading: Reading,
    settings: Settings,
    /// As the client was last told of them.
    reported: Option<Settings>,
    presence: &'a Presence,
    outbox: &'a mut Outbox,
    room: &'a Room,
    /// What this connection has of that.
    kept: Budget,
    described: &'a Described,
    statements: HashMap<String, std::sync::Arc<Prepared>>,
    portals: HashMap<String, Portal>,
    /// Outside a block, the statements up to the next `ReadyForQuery` are one.
    transaction: Option<Transaction>,
    /// It has begun a query or a change since it last said that it was ready.
    is_midway: bool,
    /// By which a `COPY` gets its data.
    asks: mpsc::Sender<copy::Ask>,
    /// Its last change, if that declared the types of a `COPY` that is yet to come.
    created: Option<declared::Created>,
    /// Its client has prepared a `COPY` as ADBC's driver does, which reports the rows that it has sent as saved.
    is_adbc: bool,
}

impl<'a> Session<'a> {
    pub fn new(
        reading: Reading,
        settings: Settings,
        presence: &'a Presence,
        outbox: &'a mut Outbox,
        room: &'a Room,
        described: &'a Described,
    ) -> Self {
        let (statements, portals) = Default::default();
        Self {
            reading,
            settings,
            reported: None,
            presence,
            outbox,
            room,
            kept: Budget::new(MAX_KEPT_BYTES),
            described,
            statements,
            portals,
            transaction: None,
            is_midway: false,
            asks: mpsc::channel(1).0,
            created: None,
            is_adbc: false,
        }
    }

    pub async fn run(mut self, inbox: &mut Inbox) -> Result {
        // After an error in the extended protocol, messages are passed over until `Sync`.
        let (mut is_ready, mut has_failed, mut has_flushed) = (true, false, false);
        let (mut worked, mut asked);
        (worked, (self.asks, asked)) = (Duration::ZERO, mpsc::channel(1));
        inbox.passes_over_copy = true;
        loop {
            if is_ready {
                has_failed = false;
                self.say_ready()?;
            }
            if is_ready || has_failed || self.outbox.is_full() {
                tokio::select! {
                    biased;
                    flushed = self.outbox.flush(self.presence) => flushed?,
                    why = self.presence.ended(false) => return Err(why),
                }
            }
            let frame = self.next_frame(inbox, is_ready).await?;
            if std::mem::replace(&mut has_flushed, frame[0] == b'H') || is_ready {
                self.presence.forget_cancel();
            }
            is_ready = frame[0] == b'S' || frame[0] == b'Q' && !has_failed;
            match frame[0] {
                b'X' => return Ok(()),
                b'S' => continue,
                _ if has_failed => continue,
                _ => {}
            }
            let began = Instant::now();
            if let Err(error) = self.answer_unless_interrupted(frame, inbox, &mut asked).await {
                self.reading.door.traffic.note_failure(error.status, &error.message);
                self.reading.door.traffic.answered(Kind::Query, error.status, began.elapsed());
                let error = error.after(self.transaction.as_ref().map_or(0, |open| open.changes));
                if error.is_fatal() {
                    return Err(error);
                }
                self.outbox.put(error.response("ERROR"))?;
                self.transaction.iter_mut().for_each(|it| it.has_failed = true);
                has_failed = true;
            }
            worked += began.elapsed();
            if worked >= TIME_SLICE {
                worked = Duration::ZERO;
                tokio::task::yield_now().await;
            }
        }
    }

    async fn next_frame(&mut self, inbox: &mut Inbox, is_ready: bool) -> Result<BytesMut> {
        // A client may have sent thousands of messages ahead, none of which waits for anything.
        tokio::task::coop::consume_budget().await;
        let is_busy = !is_ready || self.portals.values().any(Portal::is_running);
        let _waiting = self.presence.waits(if is_busy { Wait::Slow } else { Wait::InSession });
        tokio::select! {
            biased;
            why = self.presence.ended(!is_busy && self.transaction.is_none()) => Err(why),
            frame = inbox.frame(true, MAX_MESSAGE_BYTES, self.room) => frame,
        }
    }

    async fn answer_unless_interrupted(
        &mut self,
        frame: BytesMut,
        inbox: &mut Inbox,
        asked: &mut mpsc::Receiver<copy::Ask>,
    ) -> Result {
        let (presence, meter) = (self.presence, Meter::default());
        let interruption = cancelled(presence);
        // Boxed, because a connection would otherwise keep the room for it while it is idle.
        let mut work = pin!(presence.run_until(meter.run(Box::pin(self.answer(frame))), interruption));
        let mut closed = pin!(copy::serve(inbox, asked));
        // All work ends with its client. A change takes no further step, which might undo what another has sent since.
        poll_fn(|context| {
            if presence.is_changing.load(Relaxed)
                && let Poll::Ready(why) = closed.as_mut().poll(context)
            {
                return Poll::Ready(Err(why));
            }
            match work.as_mut().poll(context) {
                Poll::Pending => closed.as_mut().poll(context).map(Err),
                done => done,
            }
        })
        .await
    }

    async fn answer(&mut self, frame: BytesMut) -> Result {
        let (presence, late) = (self.presence, too_late(self.settings.statement_timeout()));
        match decode(frame, false)? {
            Sent::Query(query) => self.simple_query(&query.query).await,
            Sent::Parse(parse) => self.parse(parse),
            Sent::Bind(bind) => presence.run_until(pin!(self.bind(bind)), late).await,
            Sent::Describe(describe) => presence.run_until(pin!(self.describe(describe)), late).await,
            Sent::Execute(execute) => presence.run_until(pin!(self.execute(execute)), late).await,
            Sent::Close(close) => self.close(close),
            Sent::Flush(_) => {
                // Its client waits for answers, so what comes next was not sent together with the last.
                self.is_midway = false;
                self.outbox.flush(self.presence).await
            }
            _ => Err(Error::violation("a message of signing in is out of place")),
        }
    }

    async fn simple_query(&mut self, sql: &str) -> Result {
        let _held = self.keep(sql.len().saturating_sub(crate::wire::BUFFER_BYTES))?;
        let mut is_empty = true;
        for statement in statements(sql) {
            if !std::mem::take(&mut is_empty) {
                tokio::task::yield_now().await;
                self.flush_if_full().await?;
            }
            let (presence, late) = (self.presence, too_late(self.settings.statement_timeout()));
            presence.run_until(pin!(self.run_whole(statement)), late).await?;
        }
        if is_empty { self.outbox.put(EmptyQueryResponse::new()) } else { Ok(()) }
    }

    async fn flush_if_full(&mut self) -> Result {
        if self.outbox.is_full() { self.outbox.flush(self.presence).await } else { Ok(()) }
    }

    fn complete(&mut self, tag: impl Into<String>) -> Result {
        self.outbox.put(CommandComplete::new(tag.into()))
    }

    fn say_ready(&mut self) -> Result {
        self.end_implicit_transaction();
        self.is_midway = false;
        if self.reported.as_ref().is_none_or(|told| told.values != self.settings.values) {
            let told = self.reported.replace(self.settings.clone());
            for (name, value) in self.settings.reported() {
                if !told.iter().flat_map(Settings::reported).any(|it| it == (name, value)) {
                    self.outbox.put(ParameterStatus::new(name.into(), value.into()))?;
                }
            }
        }
        let status = match &self.transaction {
            Some(Transaction { has_failed: true, .. }) => TransactionStatus::Error,
            Some(_) => TransactionStatus::Transaction,
            None => {
                self.portals.retain(|_, portal| portal.is_held);
                TransactionStatus::Idle
            }
        };
        self.outbox.put(ReadyForQuery::new(status))
    }
}

/// Resolves once the statement that is running now must end.
async fn cancelled(presence: &Presence) -> Error {
    tokio::select! {
        biased;
        why = presence.cancelled() => why,
        why = presence.ended(false) => why,
    }
}

async fn too_late(limit: Option<Duration>) -> Error {
    match limit {
        Some(limit) => tokio::time::sleep(limit).await,
        None => std::future::pending().await,
    }
    Error::new("57014", "canceling statement due to statement timeout")
}
