//! Writes that their homes parse.

use std::time::Duration;

use tokio::time::sleep;
use windlass_base::TableId;
use windlass_catalog::records::CLOSURE;
use windlass_catalog::{Change, Position, SUPPORTED_LEVEL};
use windlass_ingest::{Outcome, Precision, WriteOptions};
use windlass_peer::Service;
use windlass_sim::Sim;
use windlass_sim::history::{Place, Table};
use windlass_sim::world::Moment::{After, Before};
use windlass_sim::world::{NodeId, START_NANOS, Step, World};

use crate::{A, ADMIN, B, RECEIVER, SAVED, STREAM, Stage, TABLE, WRITER, play};

const CATALOG: Step = Step::Call(Service::Log);
const OTHER: Table = Table { name: "inverter", ..TABLE };

async fn referring(sim: Sim) -> Stage {
    sim.config.lock().log.direct_readers = 1;
    Stage::streaming(sim).await
}

impl Stage {
    /// Writes a line that is decades old, and has a new column.
    fn send_new_column(&self, node: NodeId) -> tokio::task::JoinHandle<Option<Outcome>> {
        let (it, line) = (self.clone(), self.line(TABLE, Place { series: 0, time: 2 }, &["new"]));
        tokio::spawn(async move { it.write(node, vec![line], true).await })
    }

    /// Writes lines that the history leaves out. Gives the numbers and reasons of those that are refused.
    async fn refusals_of(&self, node: NodeId, body: &'static str) -> Vec<(usize, String)> {
        let options = WriteOptions { precision: Precision::Nanoseconds, accept_partial: true };
        match self
            .on(node, async move |it| it.receiver.write(TABLE.database, body.into(), options).await)
            .await
        {
            Some(Outcome::Saved) => Vec::new(),
            Some(Outcome::Refused { lines, .. }) => {
                lines.into_iter().map(|it| (it.number, it.reason)).collect()
            }
            outcome => panic!("{outcome:?}"),
        }
    }

    async fn has_parsed(&self, node: NodeId) -> bool {
        let loaded = self.on(node, async |session| session.log.loaded_parts()).await.unwrap();
        loaded.iter().any(|part| part.table.is_some())
    }
}

#[test]
fn a_home_makes_the_columns_of_an_old_line_even_if_that_is_slow() {
    for seconds in [0, 3] {
        play(async |sim| {
            let it = referring(sim).await;
            let (returned, wish) =
                (it.count("write_returned"), it.world.trap(None, Before, Step::Put, "catalog/log"));
            let write = it.send_new_column(B);
            wish.sprung().await;
            sleep(Duration::from_secs(seconds)).await;
            drop(wish);
            assert_eq!(write.await.unwrap(), SAVED);
            assert_eq!((it.count("write_returned"), it.has_parsed(B).await), (returned, false));
            assert_eq!(it.ask(ADMIN).await.unwrap(), Some(2));
        });
    }
}

#[test]
fn a_write_whose_home_cannot_make_its_columns_fails_cleanly() {
    play(async |sim| {
        let it = referring(sim).await;
        let (returned, _entry) =
            (it.count("write_returned"), it.world.trap(None, Before, Step::Put, "catalog/log"));
        assert!(matches!(it.send_new_column(B).await.unwrap(), Some(Outcome::Unavailable(_))));
        assert_eq!(it.count("write_returned"), returned);
    });
}

/// A receiver of 0.8.1 would refuse the line for its age, though the home had made its column.
#[test]
fn below_the_level_an_old_line_with_a_new_column_comes_back() {
    play(async |sim| {
        sim.config.lock().log.direct_readers = 1;
        let it = Stage::hasty(sim, CLOSURE.level()).await;
        let returned = it.count("write_returned");
        assert_eq!(it.send_new_column(B).await.unwrap(), SAVED);
        assert_eq!(it.count("write_returned"), returned + 1);
    });
}

#[test]
fn a_line_whose_home_has_made_its_column_is_not_refused_for_a_later_retention() {
    play(async |sim| {
        let it = referring(sim).await;
        let _granted = it.world.trap(WRITER, After, CATALOG, "");
        let _news = it.world.trap(None, Before, CATALOG, &World::address(WRITER));
        let _read =
            it.world.trap(WRITER, Before, Step::Get, &format!("{:020}", it.catalog().sequence().0 + 1));
        let (before, write) = (it.catalog().sequence(), it.send_new_column(B));
        it.until(|| it.catalog().sequence() > before).await;
        assert!(it.retain(ADMIN, TABLE, true, Some(Duration::from_hours(1))).await);
        it.depose().await;
        let outcome = write.await.unwrap();
        assert!(
            matches!(&outcome, Some(Outcome::Unavailable(why)) if why.contains("keeps its rows")),
            "{outcome:?}"
        );
    });
}

#[test]
fn a_home_names_the_lines_to_refuse_and_saves_the_others() {
    play(async |sim| {
        let it = referring(sim).await;
        assert!(it.retain(ADMIN, TABLE, false, Some(Duration::from_hours(1))).await);
        it.write(ADMIN, vec![it.line(TABLE, Place { series: 0, time: START_NANOS }, &["kw"])], true).await;
        let line = |time, field| it.line(TABLE, Place { series: 0, time }, &[field]);
        let returned = it.count("write_returned");
        let outcome = it.write(B, vec![line(START_NANOS + 1, "new"), line(2, "never")], true).await;
        assert!(matches!(outcome, Some(Outcome::Refused { count: 1, .. })), "{outcome:?}");
        assert_eq!(it.ask(ADMIN).await.unwrap(), Some(2));
        assert_eq!(it.refusals_of(B, "nonsense").await.len(), 1);
        assert_eq!((it.count("write_returned"), it.has_parsed(B).await), (returned, false));
    });
}

/// [`TABLE`] has its home on [`A`], and all later tables on [`B`]. [`RECEIVER`] has parsed nothing.
async fn two_homes(sim: Sim) -> Stage {
    sim.config.lock().log.direct_readers = 1;
    sim.config.lock().cluster.failure_timeout = Duration::from_secs(120);
    sim.config.lock().cluster.least_streams = 4;
    let it = Stage::new(sim, SUPPORTED_LEVEL).await;
    assert_eq!(
        it.write(ADMIN, vec![it.line(OTHER, Place { series: 0, time: 0 }, &["kw"])], true).await,
        SAVED
    );
    assert_eq!(it.refusals_of(ADMIN, "spare f=1 1").await, []);
    let catalog = it.catalog();
    let (shard, at) = (catalog.shards().next().unwrap(), Position::new(TableId(2), 0));
    let owners = [A, B].map(|heir| catalog.member_named(&Sim::name(heir)).unwrap().incarnation);
    it.commit(ADMIN, Change::Split { shard: shard.id, expected: shard.epoch, at, owners }).await.unwrap();
    it.until(|| {
        let catalog = it.catalog();
        let writer = |shard| Some(catalog.stream(catalog.route(shard)?.stream)?.writer());
        catalog.shards().map(|shard| writer(shard)).eq(owners.map(Some))
    })
    .await;
    it.drain(RECEIVER).await;
    it.restart(RECEIVER).await;
    it
}

fn for_both(it: &Stage, times: &[i64]) -> tokio::task::JoinHandle<Option<Outcome>> {
    let line = |(table, time)| it.line(table, Place { series: 0, time }, &["kw", "new"]);
    let lines = times.iter().flat_map(|&time| [(TABLE, time), (OTHER, time)]).map(line).collect();
    let it = it.clone();
    tokio::spawn(async move { it.write(RECEIVER, lines, true).await })
}

#[test]
fn a_body_for_two_homes_is_cut_and_its_refused_lines_keep_their_numbers() {
    play(async |sim| {
        let it = two_homes(sim).await;
        // Long enough to be gzipped, and each point is written twice.
        let times = Vec::from_iter((0..60).chain(0..60));
        assert_eq!(for_both(&it, &times).await.unwrap(), SAVED);
        let body = "# note\nspare f=2 2\nturbine f= 3\n\nspare f=1i 4\nspare f=5,g=t 5\nspare g=1 6";
        let refused = it.refusals_of(RECEIVER, body).await;
        assert_eq!(Vec::from_iter(refused.iter().map(|it| it.0)), [3, 5, 7]);
        assert!(!it.has_parsed(RECEIVER).await);
        assert_eq!(refused, it.refusals_of(B, body).await);
        for table in [TABLE, OTHER] {
            assert_eq!(it.read(ADMIN, table).await.unwrap().rows.len(), 60);
        }
    });
}

/// The one home's lines are saved, and overwritten, before the other home fails.
#[test]
fn only_the_lines_that_a_home_has_not_taken_are_sent_again() {
    for moment in [Before, After] {
        play(async |sim| {
            let it = two_homes(sim).await;
            let held = it.world.trap(RECEIVER, moment, STREAM, &World::address(B));
            let write = for_both(&it, &[1, 1]);
            held.sprung().await;
            while it.ask(ADMIN).await.unwrap() != Some(2) {}
            it.save(ADMIN, 1).await;
            sleep(Duration::from_millis(700)).await;
            it.kill(B);
            drop(held);
            assert_eq!(write.await.unwrap(), SAVED);
            for table in [TABLE, OTHER] {
                assert_eq!(it.read(ADMIN, table).await.unwrap().rows.len(), 2);
            }
        });
    }
}

#[test]
fn a_body_that_one_of_its_homes_never_answers_gets_504() {
    play(async |sim| {
        let it = two_homes(sim).await;
        let _held = it.world.trap(RECEIVER, Before, STREAM, &World::address(B));
        assert!(matches!(for_both(&it, &[1]).await.unwrap(), Some(Outcome::Unknown(_))));
    });
}
