//! A write, from its token to its outcome.

mod record;
mod tab;
mod target;

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tokio::time::timeout;
use windlass_base::step_aside;
use windlass_catalog::Catalog;
use windlass_frame::Frame;
use windlass_ingest::{Outcome, Permit, Precision, Presence, RefusedLine, Target, WriteOptions};
use windlass_sql::WriteUsage;
use windlass_stream::Author;

use self::record::Record;
use self::tab::Tab;
pub use self::target::{Policy, write_target};
use crate::access::WritePermit;
use crate::access_log::Way;
use crate::body::{LARGE_BYTES, Limits, Received, Share, Unread};
use crate::{CATALOG_PATIENCE, Caller, Door, Error, Meter, Reading, Result, StatusCode};

/// While a small database writes beside a flood, bodies leave the event loop from this size on.
const FLOOD_BYTES: usize = 96 << 10;

/// All that is known of a write before its body is read.
#[derive(Clone, Copy)]
pub struct Write<'a> {
    /// It has just passed [`crate::Confirm::ForChange`].
    pub caller: &'a Caller,
    /// `None` for a part of a request that has an entry in the access log, which says where it came from.
    pub address: Option<SocketAddr>,
    pub database: &'a str,
    pub policy: Policy<'a>,
    pub options: WriteOptions,
    pub has_influx1_escapes: bool,
    /// Clients of InfluxDB 1 test their settings with an empty write.
    pub may_be_empty: bool,
    pub arrived: Instant,
}

pub enum Content {
    Lines(Received),
    /// A part of a [load](Door::load).
    Frame(Frame),
}

/// The connection that a write's body comes by.
pub trait Sender: Send {
    /// About how many bytes the kernel holds while the body is left unread. `None` if it must not be.
    fn can_wait(&self) -> Option<usize>;

    /// Reads the body with [`Limits::receive`]. It is called once.
    fn receive(
        &mut self,
        limits: &Limits,
        share: &Share,
    ) -> impl Future<Output = Result<Content, Unread>> + Send;

    fn presence(&self) -> Presence;

    /// Whether nobody waits for the answer.
    fn is_abandoned(&self, has_turn: bool) -> impl Future<Output = bool> + Send;
}

/// The lines of a write that can never succeed.
pub struct Refused {
    /// The first few, and at least one.
    pub lines: Vec<RefusedLine>,
    pub count: usize,
}

impl Door {
    /// Checks the caller's grant, waits for the database's turn, reads the body and saves it. `meter` times this call.
    pub async fn write(
        &self,
        write: Write<'_>,
        sender: impl Sender,
        meter: &Meter,
    ) -> Result<Option<Refused>> {
        let Write { caller, database: named, policy, arrived, .. } = write;
        let (database, _) = in_time(arrived.elapsed(), write_target(self, caller, named, policy)).await?;
        let target = match policy {
            Policy::Default if database == named => Target::DefaultOf(&database),
            Policy::Default => Target::Default(&database),
            Policy::InName | Policy::Named(_) => Target::Database(&database),
        };
        let permit = WritePermit::just_confirmed(caller);
        let mut record = Record::open(self, caller, &database, &permit);
        (record.way, record.meter) = (write.address.map(Way::of_lines).or_else(Way::of_request), Some(meter));
        let saved = self.save(write, target, (&permit, &record.tab), sender, &mut record.usage).await;
        record.close(&saved);
        // Unless only the default policy has changed, and the write can be sent again, this is a 401 or a 403.
        if permit.was_refused()
            && saved.as_ref().is_err_and(|it| it.status == StatusCode::SERVICE_UNAVAILABLE)
        {
            write_target(self, caller, named, policy).await?;
        }
        saved
    }

    /// Whether a write has just been refused for its token's rate, and only has to wait.
    pub(crate) fn is_paying_off(&self, caller: &Caller) -> bool {
        Tab::open(self, caller).is_paying_off()
    }

    async fn save(
        &self,
        write: Write<'_>,
        target: Target<'_>,
        (permit, tab): (&WritePermit<'_>, &Tab<'_>),
        mut sender: impl Sender,
        usage: &mut WriteUsage,
    ) -> Result<Option<Refused>> {
        let Write { options, has_influx1_escapes, may_be_empty, arrived, .. } = write;
        tab.check()?;
        let mut ticket = self.admission.enter(target.name(), sender.can_wait()).await?;
        // A write has one time limit. All but the time that its body takes to arrive counts against it.
        let waited = arrived.elapsed();
        let receive = async |share: &_| sender.receive(&self.bodies, share).await;
        let received = match ticket.read(receive).await {
            Err(Unread::NoMemory) => return Err(ticket.shed()),
            received => received?,
        };
        // Finding out can take a second, for which no turn may be held.
        let abandoned = || Error::unavailable("the client has closed the connection, so nothing was saved");
        if sender.is_abandoned(false).await {
            return Err(abandoned());
        }
        let (read, now) = (Instant::now(), self.env.present_nanos());
        let (bytes, age) = match &received {
            Content::Lines(lines) => {
                (self.bodies.text_bytes(lines), self.bodies.as_sent(lines).age(options.precision, now))
            }
            Content::Frame(frame) => (frame.bytes(), frame.age(now)),
        };
        match &received {
            Content::Lines(lines) => tab.pay(tab.estimate(bytes, self.bodies.as_sent(lines))).await?,
            Content::Frame(frame) => tab.pay(frame.points()).await?,
        }
        let turn = ticket.wait(bytes, age).await;
        usage.waited = ticket.waited;
        turn?;
        let gives_way = || bytes >= FLOOD_BYTES && self.env.is_giving_way();
        let _aside = if bytes >= LARGE_BYTES || gives_way() { Some(step_aside().await) } else { None };
        let session = self.open_session().await?;
        session.shards.clock().check_wall().await;
        let grant = &in_time(waited + read.elapsed(), permit.in_session(&session)).await?;
        let author = permit.author(&session, target.name(), Some(sender.presence()));
        let author = &Author { is_backlog: ticket.is_backlog(), ..author };
        let permit = Permit { grant, author, points: Some(&tab.parsed) };
        // Its client may since have written a newer value through another node, which this one would replace.
        if sender.is_abandoned(true).await {
            return Err(abandoned());
        }
        let (receiver, waited) = (&session.receiver, || waited + read.elapsed());
        usage.bytes = bytes as u64;
        let outcome = match received {
            Content::Frame(frame) => receiver.write_frame(waited(), target, permit, &frame, options).await,
            Content::Lines(lines) => {
                match receiver.refer(waited(), target, permit, self.bodies.as_sent(&lines), options).await {
                    Some(outcome) => outcome,
                    None => {
                        let text = match has_influx1_escapes {
                            true => self.bodies.open_respelt(lines)?,
                            false => self.bodies.open(lines)?,
                        };
                        usage.bytes = text.len() as u64;
                        if may_be_empty && windlass_line::first_line(&text).is_none() {
                            return Ok(None);
                        }
                        receiver.write_after(waited(), target, permit, text, options).await
                    }
                }
            }
        };
        let refused = verdict(outcome)?;
        ticket.saved(refused.is_none());
        Ok(refused)
    }
}

impl Reading {
    /// Saves lines that a query of this caller has made, with their times in nanoseconds. Only a request's first can be refused
    /// for the token's rate, so that none is left half done.
    pub async fn write_lines(
        &self,
        target: Target<'_>,
        lines: Bytes,
        is_first: bool,
    ) -> Result<Option<Refused>> {
        self.write_lines_while(&|_| true, target, lines, is_first).await
    }

    /// The same, if each catalog by which the database's name is resolved `holds`.
    pub(crate) async fn write_lines_while(
        &self,
        holds: &(dyn Fn(&Catalog) -> bool + Sync),
        target: Target<'_>,
        lines: Bytes,
        is_first: bool,
    ) -> Result<Option<Refused>> {
        let options = WriteOptions { precision: Precision::Nanoseconds, accept_partial: true };
        let (session, leave) = (self.door.open_session().await?, WritePermit::new(&self.caller));
        let mut record = Record::open(&self.door, &self.caller, target.name(), &leave);
        let saved = async {
            record.tab.pay_for_piece(&lines, is_first).await?;
            let is_granted = leave.in_session(&session).await?;
            let grant = &|catalog: &Catalog, database: &str| is_granted(catalog, database) && holds(catalog);
            let author = &leave.author(&session, target.name(), None);
            let permit = Permit { grant, author, points: Some(&record.tab.parsed) };
            record.usage.bytes = lines.len() as u64;
            verdict(session.receiver.write_after(Duration::ZERO, target, permit, lines, options).await)
        };
        let saved = saved.await;
        record.close(&saved);
        if leave.was_refused() {
            self.caller.confirm(&session, &session.log.current())?.check_write(target.name())?;
        }
        saved
    }
}

fn verdict(outcome: Outcome) -> Result<Option<Refused>> {
    match outcome {
        Outcome::Saved => Ok(None),
        Outcome::Refused { lines, count } => Ok(Some(Refused { lines, count })),
        Outcome::Invalid(message) => Err(Error::invalid(message)),
        Outcome::Unavailable(message) => Err(Error::unavailable(message)),
        Outcome::Unknown(message) => Err(Error::unknown_outcome(message)),
    }
}

/// Runs a step that may read the catalog within what is left of the one time limit of a write that has `waited`.
pub async fn in_time<T>(waited: Duration, step: impl Future<Output = Result<T>>) -> Result<T> {
    let late =
        |_| Error::unavailable("the catalog could not be read in time; nothing was saved, so send it again");
    timeout(CATALOG_PATIENCE.saturating_sub(waited), step).await.map_err(late)?
}
