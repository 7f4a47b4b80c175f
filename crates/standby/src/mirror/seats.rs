//! Which of a standby's nodes are running, and which of them leads. A wrong guess costs only time.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};

use super::Mirror;
use crate::Result;
use crate::head::{Head, Seat, Standing};
use crate::message::{Reply, Report, Request};

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// The leader stores the head at least this often.
const TOUCH_EVERY: Duration = Duration::from_millis(800);
/// Another node leads once the head has not changed for this long, and one that the leader has not heard is down.
const SILENCE: Duration = Duration::from_secs(2);
/// A node that is down counts in the level's gate for this long.
const FORGET_AFTER: Duration = Duration::from_secs(900);

impl Mirror {
    pub(super) async fn keep_seat(self: Arc<Self>) {
        let (mut counter, mut changed) = (0, Instant::now());
        loop {
            let began = Instant::now();
            if let Ok(head) = self.read_head().await {
                if std::mem::replace(&mut counter, head.counter) != head.counter {
                    changed = Instant::now();
                }
                if let Err(error) = self.tend_seats(began.saturating_duration_since(changed)).await {
                    tracing::debug!(%error, "cannot change the standby's head");
                }
            }
            sleep(self.env.jitter(LOOK_EVERY)).await;
        }
    }

    /// The head has not changed for as long as `quiet`.
    async fn tend_seats(&self, quiet: Duration) -> Result<()> {
        let (leader, seats) = self.standing(|it| (it.leader, it.seats.clone()));
        let change = |standing: &mut Standing| {
            self.take_seat(standing);
            let is_gone = |run| !standing.seats.iter().any(|it| it.run == run && it.is_up);
            let is_vacant =
                standing.leader.is_none_or(is_gone) || standing.leader == leader && quiet > SILENCE;
            if is_vacant {
                standing.leader = (!self.is_retired.load(Relaxed)).then_some(self.run);
            } else if standing.leader == Some(self.run) {
                self.judge_others(standing);
            }
            Ok(())
        };
        if leader != Some(self.run) {
            self.beats.lock().clear();
        }
        let mut wanted = Standing { leader, seats: seats.clone(), ..Standing::default() };
        change(&mut wanted)?;
        let is_due = (wanted.leader, wanted.seats) != (leader, seats)
            || leader == Some(self.run) && quiet > TOUCH_EVERY;
        if is_due { self.update(change).await } else { Ok(()) }
    }

    /// In place of any earlier run of its name.
    fn take_seat(&self, Standing { seats, .. }: &mut Standing) {
        seats.retain(|it| it.node.info.name != self.site.me.info.name);
        seats.push(Seat { node: self.site.me.clone(), run: self.run, is_up: !self.is_retired.load(Relaxed) });
        seats.sort_by(|a, b| a.node.info.name.cmp(&b.node.info.name));
    }

    fn judge_others(&self, Standing { seats, .. }: &mut Standing) {
        let mut beats = self.beats.lock();
        beats.retain(|&run, _| seats.iter().any(|it| it.run == run));
        seats.retain_mut(|seat| {
            let silent = beats.entry(seat.run).or_insert((Instant::now(), 0)).0.elapsed();
            seat.is_up &= silent < SILENCE || seat.run == self.run;
            silent < FORGET_AFTER
        });
    }

    /// Tells the leader that this node runs and what it reads, and learns the lag from it.
    pub(super) async fn beat(self: Arc<Self>) {
        loop {
            let address = |it: &Standing| {
                it.seats
                    .iter()
                    .find(|seat| Some(seat.run) == it.leader)
                    .map(|seat| seat.node.info.peer_address.clone())
            };
            let (beat, sent) = (Request::Beat { run: self.run, oldest: self.oldest_read() }, Instant::now());
            if let Some(leader) = self.standing(address)
                && let Ok(Reply::Report(Report { lag: Some((lag, _)), .. })) =
                    self.site.call(&leader, &beat, SILENCE / 2).await
            {
                self.note_lag(sent, lag);
            }
            sleep(self.env.jitter(LOOK_EVERY)).await;
        }
    }

    /// At the leader: the number of the oldest cut that any running node may read.
    pub(super) fn oldest_read_anywhere(&self) -> u64 {
        let beats = self.beats.lock();
        let heard = beats.values().filter(|(at, _)| at.elapsed() < 5 * SILENCE);
        heard.map(|&(_, oldest)| oldest).fold(self.oldest_read(), u64::min)
    }

    pub(super) async fn lead_in_turn(self: Arc<Self>) {
        let leads = |head: &Head| head.standby.as_ref().is_some_and(|it| it.leader == Some(self.run));
        loop {
            self.wait_for(leads).await;
            tokio::select! {
                biased;
                () = self.wait_for(|head| !leads(head)) => {}
                never = self.lead() => match never {},
            }
        }
    }

    pub(crate) fn is_retired(&self) -> bool {
        self.is_retired.load(Relaxed)
    }

    pub(crate) async fn retire(&self) {
        self.is_retired.store(true, Relaxed);
        let _ = timeout(SILENCE, self.tend_seats(Duration::ZERO)).await;
    }
}
