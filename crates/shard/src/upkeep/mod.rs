//! The background work of a node's shards, apart from flushes, which wait for none of it.
//!
//! Each shard has an [`Agenda`], which names its next step. One task for the node keeps those up to date, and starts each step
//! as a task of its tenure. An idle shard so has no task here.
//!
//! A step holds the node's [`Budget`] only while it reads, computes and tries to store segments, for each of which it has
//! bounded patience. One that fails or is stuck therefore holds up no shard but its own.

mod budget;
mod jobs;
mod plan;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::{BoxFuture, OptionFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::sync::{Mutex, mpsc, oneshot};
use tokio::time::{Instant, sleep_until};
use windlass_base::{Epoch, ShardId};
use windlass_files::Error;
use windlass_files::merging::Turns;

use self::budget::Budget;
use self::jobs::Notes;
pub(crate) use self::jobs::terms;
pub(crate) use self::plan::Job;
use self::plan::{Agenda, Event, Next, Outcome, Step};
use crate::owner::Owner;
use crate::sweep::Inherited;
use crate::tenure::Tenure;

type Id = (ShardId, Epoch);
type Reply = oneshot::Sender<Result<(), Arc<Error>>>;

/// How the rest of a node reaches its executor.
pub(crate) struct Upkeep {
    pub budget: Budget,
    sender: mpsc::UnboundedSender<Message>,
    inbox: Mutex<mpsc::UnboundedReceiver<Message>>,
}

enum Message {
    Serves(Arc<Tenure>, Option<Inherited>),
    Changed(Id),
    Ordered(Id, Job, Option<Reply>),
    /// With how long to rest before the run's next step, if it has one.
    Stepped(Id, Job, Result<Option<Duration>, Error>),
    Ended(Id),
}

impl Upkeep {
    pub fn new(turns: Arc<Turns>) -> Self {
        let (sender, inbox) = mpsc::unbounded_channel();
        Self { budget: Budget::new(turns), sender, inbox: inbox.into() }
    }

    /// Looks after a tenure until its end.
    pub fn enrol(&self, tenure: Arc<Tenure>, inherited: Option<Inherited>) {
        self.send(Message::Serves(tenure, inherited));
    }

    /// The tenure has new or mended segments.
    pub fn changed(&self, tenure: &Tenure) {
        self.send(Message::Changed(tenure.id()));
    }

    /// Waits for a whole run of `job` that begins after the call, or for the end of a tenure that serves. Dropping the call
    /// does not stop the run.
    pub async fn order(&self, tenure: &Tenure, job: Job) -> Result<(), Arc<Error>> {
        let (reply, result) = oneshot::channel();
        self.send(Message::Ordered(tenure.id(), job, Some(reply)));
        // The executor drops the order of a tenure that has ended.
        result.await.unwrap_or(Ok(()))
    }

    /// The same without the wait.
    fn want(&self, tenure: &Tenure, job: Job) {
        self.send(Message::Ordered(tenure.id(), job, None));
    }

    fn send(&self, message: Message) {
        self.sender.send(message).unwrap_or_else(|_| unreachable!("this has the receiver too"));
    }
}

/// One tenure, as the executor knows it.
struct Entry {
    tenure: Arc<Tenure>,
    agenda: Agenda,
    notes: Arc<Notes>,
    /// Those who wait for a job's next run, and for the one that is under way.
    waiting: Vec<(Job, Reply)>,
    served: Vec<(Job, Reply)>,
    wakes_at: Option<Instant>,
}

struct Executor {
    owner: Arc<Owner>,
    entries: BTreeMap<Id, Entry>,
    alarms: BTreeSet<(Instant, Id)>,
    ends: FuturesUnordered<BoxFuture<'static, Id>>,
}

/// Runs a node's executor.
pub(crate) async fn run(owner: Arc<Owner>) {
    let (mut inbox, mut topology) = (owner.upkeep.inbox.lock().await, owner.log.subscribe_topology());
    let mut executor = Executor {
        owner: owner.clone(),
        entries: BTreeMap::new(),
        alarms: BTreeSet::new(),
        ends: FuturesUnordered::new(),
    };
    loop {
        let alarm = executor.alarms.first().map(|&(at, id)| sleep_until(at).map(move |()| id));
        tokio::select! {
            biased;
            Some(id) = executor.ends.next() => executor.handle(Message::Ended(id)),
            Ok(()) = topology.changed() => executor.heed_catalog(),
            Some(id) = OptionFuture::from(alarm) => executor.advance(id),
            Some(message) = inbox.recv() => executor.handle(message),
        }
    }
}

impl Executor {
    fn handle(&mut self, message: Message) {
        match message {
            Message::Serves(tenure, inherited) => {
                let (id, env) = (tenure.id(), tenure.env.clone());
                let entry = Entry {
                    agenda: jobs::agenda(&self.owner, &tenure, inherited.is_some()),
                    notes: Arc::new(Notes::new(inherited)),
                    tenure,
                    waiting: Vec::new(),
                    served: Vec::new(),
                    wakes_at: None,
                };
                self.entries.insert(id, entry);
                self.ends.push(async move { env.cancelled().map(|()| id).await }.boxed());
                self.advance(id);
            }
            Message::Changed(id) => self
                .note(id, |entry| Event::Changed { is_leaving: entry.tenure.leaving.swap(false, Relaxed) }),
            Message::Ordered(id, job, reply) => self.note(id, |entry| {
                entry.waiting.extend(reply.map(|reply| (job, reply)));
                Event::Ordered(job)
            }),
            Message::Stepped(id, job, result) => {
                self.note(id, |entry| Event::Stepped(job, entry.report(job, result)))
            }
            Message::Ended(id) => {
                if let Some(at) = self.entries.remove(&id).and_then(|entry| entry.wakes_at) {
                    self.alarms.remove(&(at, id));
                }
            }
        }
    }

    fn heed_catalog(&mut self) {
        let catalog = self.owner.log.current();
        for id in Vec::from_iter(self.entries.keys().copied()) {
            self.note(id, |entry| Event::Terms(terms(&catalog, &entry.tenure)));
        }
    }

    fn note(&mut self, id: Id, event: impl FnOnce(&mut Entry) -> Event) {
        if let Some(entry) = self.entries.get_mut(&id) {
            let event = event(entry);
            entry.agenda.note(Instant::now(), event);
            self.advance(id);
        }
    }

    /// Starts the steps that a tenure's agenda names, and sets its alarm.
    fn advance(&mut self, id: Id) {
        let entry = self.entries.get_mut(&id).expect("an entry's alarm goes with it");
        let (now, rested_at) = (Instant::now(), self.owner.upkeep.budget.rested_at());
        let wakes_at = loop {
            match entry.agenda.next(now, rested_at) {
                Next::Wait(until) => break until,
                Next::Step(step) => {
                    entry.agenda.begin(now, rested_at, step);
                    entry.start(&self.owner, step);
                }
            }
        };
        if let Some(at) = std::mem::replace(&mut entry.wakes_at, wakes_at) {
            self.alarms.remove(&(at, id));
        }
        self.alarms.extend(wakes_at.map(|at| (at, id)));
    }
}

impl Entry {
    fn start(&mut self, owner: &Arc<Owner>, step: Step) {
        self.served.extend(self.waiting.extract_if(.., |(job, _)| step.begins_run && *job == step.job));
        let (owner, tenure, notes) = (owner.clone(), self.tenure.clone(), self.notes.clone());
        self.tenure.env.spawn(async move {
            let result = jobs::take(&owner, &tenure, &notes, step).await;
            owner.upkeep.send(Message::Stepped(tenure.id(), step.job, result));
        });
    }

    /// Tells those who wait for a run that it has ended, if it has.
    fn report(&mut self, job: Job, result: Result<Option<Duration>, Error>) -> Outcome {
        let outcome = match &result {
            Ok(Some(rest)) => return Outcome::More(*rest),
            Ok(None) => Outcome::Done,
            // The watch over damaged objects reports it.
            Err(Error::Damage(_)) => Outcome::Damaged,
            Err(error) => {
                tracing::warn!(shard = %self.tenure.shard.id, %error, "{}", jobs::failure(job));
                Outcome::Failed
            }
        };
        let result = result.map(drop).map_err(Arc::new);
        for (_, reply) in self.served.extract_if(.., |(of, _)| *of == job) {
            _ = reply.send(result.clone());
        }
        outcome
    }
}
