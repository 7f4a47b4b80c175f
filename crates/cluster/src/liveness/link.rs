//! What this node has heard from one peer, and which way its calls go there. No I/O.

use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;
use tokio::time::Instant;
use windlass_peer::{Address, Service};

/// A call is overdue after twice the usual time of its kind, within these bounds.
pub(crate) const LEAST_QUIET: Duration = Duration::from_millis(50);
pub(crate) const MOST_QUIET: Duration = Duration::from_millis(400);
/// While a peer completes other calls, an unanswered probe counts against it this many times more slowly. It does count,
/// since the probe is large, and those calls may all be small.
const WORKING_DISCOUNT: u32 = 8;
/// A slow answer earns a peer this many times as long, for a while.
pub(super) const SLOWNESS_ALLOWED: u32 = 4;
const SLOWNESS_REMEMBERED: Duration = Duration::from_secs(5);
/// However many members there are, they keep about this many probes waiting at one that answers slowly.
const PROBERS: u32 = 16;
/// A probe that hangs is followed by another after this long.
const PROBE_AGAIN: Duration = Duration::from_millis(400);
/// A silence that nobody has followed up for this long is counted anew.
const SILENCE_REMEMBERED: Duration = Duration::from_millis(1200);

#[derive(Default)]
pub(crate) struct Link {
    state: Mutex<Evidence>,
    /// A probe has ended.
    pub probed: Notify,
    /// [`Evidence::attempt`] has risen.
    pub given_up: Notify,
}

#[derive(Default)]
pub(crate) struct Evidence {
    /// The peer through which calls go, if the link itself is broken.
    pub via: Option<Address>,
    /// Calls that began under a lower number are given up.
    pub attempt: u64,
    pub is_under_inquiry: bool,
    /// By its last answer, the store has stopped answering it.
    pub is_blind: bool,
    /// For each service, the last reply and a moving average of the time to one.
    replies: [(Option<Instant>, Duration); Service::ALL.len()],
    last_probe: Option<Instant>,
    is_probe_out: bool,
    last_answer: Option<Instant>,
    /// How long the probe took that was answered last.
    pub last_took: Duration,
    /// When the first probe left that no answer has followed.
    unanswered_since: Option<Instant>,
    /// The last probe found the port closed.
    is_refused: bool,
    slowest: Option<(Instant, Duration)>,
}

/// How a probe ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Echo {
    Answered,
    Refused,
    Lost,
}

impl Link {
    pub fn lock(&self) -> MutexGuard<'_, Evidence> {
        self.state.lock()
    }

    /// Fails the calls that are under way, so that their callers try again, or elsewhere.
    pub fn give_up(&self) {
        self.lock().attempt += 1;
        self.given_up.notify_waiters();
    }
}

impl Evidence {
    pub fn quiet(&self, service: Service) -> Duration {
        (self.replies[service as usize].1 * 2).clamp(LEAST_QUIET, MOST_QUIET)
    }

    pub fn note_reply(&mut self, service: Service, took: Duration) {
        let (last, usual) = &mut self.replies[service as usize];
        (*last, *usual) = (Some(Instant::now()), (*usual * 7 + took.min(MOST_QUIET)) / 8);
    }

    /// Whether neither a call of this kind nor a probe has been answered for longer than is usual.
    ///
    /// A peer that answers probes and no calls is waiting for something else, as a rule the store. Every node would probe
    /// it just when it has most to do, so the pauses double for as long as that lasts.
    pub fn is_stalled(&self, service: Service) -> bool {
        let (reply, quiet) = (self.replies[service as usize].0, self.quiet(service));
        let waiting = self.last_answer.zip(reply).map_or(Duration::ZERO, |(answer, reply)| answer - reply);
        reply.max(self.last_answer).is_none_or(|at| at.elapsed() >= waiting.clamp(quiet, MOST_QUIET))
    }

    /// Returns whether a probe should be sent, which it then counts as sent.
    pub fn begin_probe(&mut self) -> bool {
        let age = self.since_last_probe();
        if self.is_probe_out && age < PROBE_AGAIN {
            return false;
        }
        self.unanswered_since.take_if(|_| age > SILENCE_REMEMBERED);
        self.unanswered_since.get_or_insert_with(Instant::now);
        (self.last_probe, self.is_probe_out, self.is_refused) = (Some(Instant::now()), true, false);
        true
    }

    pub fn end_probe(&mut self, echo: Echo, took: Duration) {
        // A connection that timed out is refused too.
        (self.is_probe_out, self.is_refused) = (false, echo == Echo::Refused && took < PROBE_AGAIN);
        if echo == Echo::Answered {
            (self.last_answer, self.unanswered_since, self.last_took) = (Some(Instant::now()), None, took);
            self.slowest.take_if(|(at, slowest)| at.elapsed() > SLOWNESS_REMEMBERED || *slowest < took);
            self.slowest.get_or_insert((Instant::now(), took));
        }
    }

    /// The probes that hang on the old way say nothing of the new.
    pub fn reroute(&mut self, via: Option<Address>) {
        (self.via, self.is_probe_out, self.is_refused, self.unanswered_since) = (via, false, false, None);
    }

    pub fn since_last_probe(&self) -> Duration {
        self.last_probe.map_or(Duration::MAX, |at| at.elapsed())
    }

    pub fn has_answered_since(&self, moment: Instant) -> bool {
        self.unanswered_since.is_none() && self.last_answer >= Some(moment) || self.last_answer > Some(moment)
    }

    pub fn is_refused(&self) -> bool {
        self.is_refused
    }

    pub fn last_reply(&self) -> Option<Instant> {
        self.replies.iter().filter_map(|it| it.0).max()
    }

    /// For how long the peer has been asked, and has completed nothing at all.
    pub fn silence(&self) -> Duration {
        match self.unanswered_since {
            _ if self.is_refused => Duration::MAX,
            Some(since) => self.last_reply().map_or(since, |at| at.max(since)).elapsed(),
            None => Duration::ZERO,
        }
    }

    /// The same, or more if it completes only some calls.
    pub fn stall(&self) -> Duration {
        let unanswered = self.unanswered_since.map_or(Duration::ZERO, |since| since.elapsed());
        self.silence().max(unanswered / WORKING_DISCOUNT)
    }

    /// Whether it was silent for `patience` when it was last looked at, and that was lately.
    pub fn seems_silent(&self, patience: Duration) -> bool {
        self.since_last_probe() <= SILENCE_REMEMBERED && self.silence() >= patience
    }

    /// The longest that it has lately taken to answer a probe.
    pub fn slowness(&self) -> Duration {
        self.slowest.filter(|(at, _)| at.elapsed() < SLOWNESS_REMEMBERED).map_or(Duration::ZERO, |it| it.1)
    }

    /// The patience that its slow answers have earned it.
    pub fn earned(&self) -> Duration {
        self.slowness() * SLOWNESS_ALLOWED
    }

    /// How long one of so many members leaves the probing to the others. All of them wait for a busy home, and their probes
    /// would be most of its work. In a small cluster this is nothing.
    pub fn respite(&self, members: usize) -> Duration {
        (self.slowness() * (members as u32).saturating_sub(PROBERS) / PROBERS).min(SLOWNESS_REMEMBERED)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn completed_work_ends_a_silence_but_only_slows_a_stall() {
        let (mut link, step) = (Evidence::default(), Duration::from_millis(80));
        assert!(link.begin_probe() && !link.begin_probe());
        advance(step).await;
        assert_eq!((link.silence(), link.stall()), (step, step));
        link.note_reply(Service::Stream, step);
        assert_eq!((link.silence(), link.stall()), (Duration::ZERO, step / WORKING_DISCOUNT));
        link.end_probe(Echo::Answered, step);
        assert_eq!((link.stall(), link.earned()), (Duration::ZERO, step * SLOWNESS_ALLOWED));
    }

    #[tokio::test(start_paused = true)]
    async fn a_peer_that_answers_only_probes_gets_ever_fewer_until_it_replies_again() {
        let mut link = Evidence::default();
        for _ in 0..2 {
            link.note_reply(Service::Stream, Duration::ZERO);
            let (began, mut probed) = (Instant::now(), Vec::new());
            while probed.len() < 6 {
                advance(Duration::from_millis(10)).await;
                if link.is_stalled(Service::Stream) && link.begin_probe() {
                    link.end_probe(Echo::Answered, Duration::ZERO);
                    probed.push(began.elapsed().as_millis());
                }
            }
            assert_eq!(probed, [50, 100, 200, 400, 800, 1200]);
        }
    }
}
