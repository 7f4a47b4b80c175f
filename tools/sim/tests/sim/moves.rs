//! Moves of a shard whose owner writes a WAL of its own.

use std::time::Duration;

use tokio::time::sleep;
use windlass_catalog::Change;
use windlass_peer::Service;
use windlass_sim::Sim;
use windlass_sim::history::{Place, Table};
use windlass_sim::world::Moment::{After, Before};
use windlass_sim::world::{NodeId, Step, World};

use crate::{A, ADMIN, B, RECEIVER, SAVED, Stage, TABLE, play, settle};

async fn assign(it: &Stage, tables: &[Table], node: NodeId) {
    let catalog = it.catalog();
    let member = catalog.member_named(&Sim::name(node)).unwrap();
    let change = |table: &Table| {
        let shard = &catalog.database_named(table.database).unwrap().shards()[0];
        let (owner, home) = (member.incarnation, Some(member.name.clone()));
        Change::Assign { shard: shard.id, expected: shard.epoch, owner, home }
    };
    it.commit(ADMIN, tables.iter().map(change).collect::<Vec<_>>()).await.unwrap();
    settle().await;
}

/// While A's put is held, another shard begins a new tenure on A. Both then move to B, whose one listing of A's WAL
/// may start where that tenure does. The claim then ends just after the held slot, which it never saw.
///
/// If the shard moves again before the rows have been sent again, its next owner does replay that slot.
#[test]
fn a_slot_before_the_end_of_a_claim_may_be_replayed_by_a_later_heir_alone() {
    for (database, moves_again) in [("a", false), ("z", false), ("a", true), ("z", true)] {
        let other = Table { database, ..TABLE };
        play(async |sim| {
            let it = Stage::on_wals(sim).await;
            it.commit(ADMIN, Change::EnsureDatabase { name: other.database.into() }).await.unwrap();
            let (held, renewed) = if other.database == "a" { (TABLE, other) } else { (other, TABLE) };
            let write =
                |node| it.write(node, vec![it.line(held, Place { series: 0, time: 1 }, &["kw"])], true);
            assign(&it, &[held], A).await;
            let put = it.world.trap(A, Before, Step::Put, "wal/");
            let overtake = async {
                put.sprung().await;
                assign(&it, &[renewed], A).await;
                assign(&it, &[renewed, held], B).await;
                let resend = it.world.trap(RECEIVER, Before, Step::Call(Service::Write), &World::address(B));
                drop(put);
                if moves_again {
                    resend.sprung().await;
                    assign(&it, &[held], ADMIN).await;
                    it.read(ADMIN, held).await.unwrap();
                    assert_eq!(write(ADMIN).await, SAVED);
                    it.read(ADMIN, held).await.unwrap();
                }
            };
            let (outcome, ()) = tokio::join!(write(RECEIVER), overtake);
            assert!(moves_again || outcome == SAVED);
            it.read(ADMIN, held).await.unwrap();
        });
    }
}

/// Had the move overtaken the put, the overwrite and the flush would leave no trace of whether it was replayed.
#[test]
fn a_planned_move_leaves_no_write_in_doubt() {
    drain_during_a_put(false);
}

#[test]
fn nor_does_one_that_follows_an_abandoned_one() {
    drain_during_a_put(true);
}

#[test]
fn a_steward_that_asks_again_and_again_starves_no_write() {
    play(async |sim| {
        let it = Stage::on_wals(sim).await;
        let ask = async {
            loop {
                announce_a_move(&it).await;
                sleep(Duration::from_millis(50)).await;
            }
        };
        let write = async {
            for time in 1..20 {
                it.save(RECEIVER, time).await;
                sleep(Duration::from_millis(400)).await;
            }
        };
        tokio::select! { biased; never = ask => never, () = write => {} }
    });
}

async fn announce_a_move(it: &Stage) {
    let shard = it.catalog().shards().next().unwrap().id;
    it.on(A, async move |session| session.shards.take_leave_of(&[shard]).await).await;
}

fn drain_during_a_put(after_another: bool) {
    play(async |sim| {
        let it = Stage::on_wals(sim).await;
        if after_another {
            announce_a_move(&it).await;
            sleep(Duration::from_millis(2500)).await;
        }
        let put = it.world.trap(A, After, Step::Put, "wal/");
        let write = it.send(RECEIVER, 1);
        put.sprung().await;
        let overwrite = async {
            sleep(Duration::from_millis(500)).await;
            it.save(ADMIN, 1).await;
            for node in [B, RECEIVER, ADMIN] {
                it.flush(node).await;
            }
        };
        let release = async {
            sleep(Duration::from_secs(1)).await;
            drop(put);
        };
        tokio::join!(it.drain(A), overwrite, release);
        assert_eq!(write.await.unwrap(), SAVED);
        it.look().await;
    });
}
