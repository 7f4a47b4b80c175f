use std::pin::pin;

use futures::FutureExt;
use futures::future::join_all;
use tokio::time::sleep;

use super::*;

const ONE: DatabaseId = DatabaseId(1);
const TWO: DatabaseId = DatabaseId(2);
const LARGE: usize = (1 << 16) - REQUEST_BYTES;
const MS: Duration = Duration::from_millis(1);

/// With a home that answers no ping.
fn credit() -> Credit {
    Credit::new(&Env::seeded(0), 1, Box::new(|| std::future::pending().boxed()))
}

async fn congested() -> Credit {
    let credit = credit();
    credit.turn(ONE, 1, false).await.end(ONE, Sign::Congested);
    credit
}

#[tokio::test(start_paused = true)]
async fn a_congested_writer_gets_one_batch_at_a_time_and_the_small_ones_first() {
    let credit = congested().await;
    let turn = |bytes| credit.turn(ONE, bytes, false);
    let first = turn(100).await;
    let (mut large, mut small) = (pin!(turn(1 << 20)), pin!(turn(100)));
    assert!(turn(1).now_or_never().is_none());
    assert!(large.as_mut().now_or_never().is_none() && small.as_mut().now_or_never().is_none());
    drop(first);
    assert!(large.as_mut().now_or_never().is_none());
    small.await.end(ONE, Sign::Clear);
    large.await.end(ONE, Sign::Clear);
    let _all = [turn(1000).await, turn(1000).await];
}

#[tokio::test(start_paused = true)]
async fn a_round_trip_doubles_the_credit_or_takes_a_quarter_and_after_a_queue_it_grows_slowly() {
    let (credit, mut counts) = (credit(), Vec::new());
    let more = || std::iter::from_fn(|| credit.turn(ONE, LARGE, false).now_or_never());
    let mut turns = Vec::from_iter(more());
    for sign in [Sign::Clear, Sign::Clear, Sign::Congested, Sign::Clear, Sign::Clear] {
        counts.push(turns.len());
        for turn in std::mem::take(&mut turns) {
            turn.end(ONE, sign);
            turns.extend(more());
        }
    }
    assert_eq!(counts, [16, 32, 64, 48, 60]);
}

#[tokio::test(start_paused = true)]
async fn databases_take_turns_and_backlog_has_a_small_share() {
    let (credit, order) = (congested().await, Mutex::new(String::new()));
    let first = credit.turn(ONE, LARGE, false).await;
    let send = async |(name, database, is_backlog)| {
        let _turn = credit.turn(database, LARGE, is_backlog).await;
        order.lock().push(name);
    };
    let batches = [&[('x', ONE, true); 2][..], &[('a', ONE, false); 17], &[('b', TWO, false); 2]];
    let mut all = pin!(join_all(batches.concat().into_iter().map(send)));
    assert!(all.as_mut().now_or_never().is_none());
    drop(first);
    all.await;
    assert_eq!(*order.lock(), "ababaaaaaaaaaaaaaxaax");
}

#[tokio::test(start_paused = true)]
async fn live_rows_wait_for_no_verdict_on_backlog() {
    let credit = congested().await;
    let _backlog = credit.turn(ONE, LARGE, true).await;
    let mut more = pin!(credit.turn(ONE, LARGE, true));
    assert!(more.as_mut().now_or_never().is_none());
    assert!(credit.turn(ONE, LARGE, false).now_or_never().is_some());
}

#[tokio::test(start_paused = true)]
async fn a_small_backlog_waits_for_no_verdict_on_a_large_one() {
    let credit = congested().await;
    let _large = credit.turn(ONE, LARGE, true).await;
    assert!(credit.turn(TWO, 100, true).now_or_never().is_some());
}

#[tokio::test(start_paused = true)]
async fn a_database_that_is_held_back_sends_only_trials_and_holds_up_no_other() {
    let (credit, began) = (credit(), Instant::now());
    let turn = |database| credit.turn(database, 1, false);
    turn(ONE).await.end(ONE, Sign::HeldBack);
    turn(TWO).now_or_never().unwrap().end(TWO, Sign::Clear);
    let (_first, second) = (turn(ONE).await, turn(ONE).await);
    assert_eq!(began.elapsed(), 2 * TRIAL_EVERY);
    second.end(ONE, Sign::Clear);
    assert!(turn(ONE).now_or_never().is_some());
}

#[tokio::test(start_paused = true)]
async fn a_call_that_is_given_up_keeps_its_credit_until_it_ends() {
    let (credit, began) = (congested().await, Instant::now());
    let mut first = credit.turn(ONE, 1, false).await;
    assert!(timeout(10 * MS, first.carry(sleep(1000 * MS))).await.is_err());
    drop(first);
    credit.turn(ONE, 1, false).await;
    assert_eq!(began.elapsed(), 1000 * MS);
    assert_eq!(credit.0.state.lock().all_sent(), 0);
}

/// Serves what it is sent in order, each in `work`, and answers after a further `way`.
struct Home {
    free_at: Arc<Mutex<Instant>>,
    work: Duration,
    way: Duration,
}

impl Home {
    fn new(work: Duration, way: Duration) -> Self {
        Self { free_at: Arc::new(Mutex::new(Instant::now())), work, way }
    }

    fn credit(&self, members: usize) -> Credit {
        let free_at = self.free_at.clone();
        let ping = move || sleep_until(*free_at.lock()).map(|()| true).boxed();
        Credit::new(&Env::seeded(0), members, Box::new(ping))
    }

    /// Returns how long the batch waited for its turn and for its answer, unless it had no turn within three seconds.
    async fn write(&self, credit: &Credit, due: Duration) -> Option<[Duration; 2]> {
        sleep(due).await;
        let began = Instant::now();
        let turn = timeout(3000 * MS, credit.turn(ONE, 8 << 10, false)).await.ok()?;
        let (sent, done) = (Instant::now(), Instant::now().max(*self.free_at.lock()) + self.work);
        *self.free_at.lock() = done;
        sleep_until(done + self.way).await;
        turn.end(ONE, Sign::Clear);
        Some([sent - began, sent.elapsed()])
    }

    /// Has so many members send 1,000 batches a second between them, and returns those from the fifth second to the tenth.
    async fn load(&self, members: usize) -> Vec<Option<[Duration; 2]>> {
        let credits = Vec::from_iter((0..members).map(|_| self.credit(members)));
        let writes = (0..15_000).map(|number| self.write(&credits[number % members], MS * number as u32));
        join_all(writes).await[5000..10_000].to_vec()
    }
}

#[tokio::test(start_paused = true)]
async fn a_full_home_is_kept_busy_and_answers_within_a_second_however_many_send() {
    for members in [2, 9, 150] {
        let answered = Vec::from_iter(Home::new(3 * MS, 10 * MS).load(members).await.into_iter().flatten());
        let slowest = answered.iter().map(|[_, answer]| *answer).max().unwrap();
        assert!(answered.len() > 1600 && slowest < 1000 * MS, "{members}: {}, {slowest:?}", answered.len());
    }
}

#[tokio::test(start_paused = true)]
async fn late_answers_from_a_home_with_no_queue_delay_nothing() {
    for members in [2, 9, 150] {
        let writes = Home::new(Duration::ZERO, 900 * MS).load(members).await;
        assert!(writes.into_iter().all(|it| it.unwrap()[0] <= 2 * QUIET), "{members}");
    }
}

#[tokio::test(start_paused = true)]
async fn batches_that_wait_at_their_home_for_columns_keep_no_others_from_it() {
    let (credit, began) = (Home::new(Duration::ZERO, Duration::ZERO).credit(150), Instant::now());
    let _waiting_for_columns = credit.turn(ONE, 1 << 20, false).await;
    credit.turn(TWO, LARGE, false).await;
    assert_eq!(began.elapsed(), QUIET);
}
