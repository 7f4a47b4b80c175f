//! One race for each rule of the owners' own WALs, of takeovers and of queries. Each test fails without its rule.

use std::time::Duration;

use tokio::time::{sleep, timeout};
use windlass_base::TableId;
use windlass_blob::BackendError;
use windlass_catalog::{Change, Position};
use windlass_peer::Service;
use windlass_sim::Sim;
use windlass_sim::history::{Place, Table, Target};
use windlass_sim::world::Moment::{After, Before};
use windlass_sim::world::{Outage, Step};

use crate::{A, ADMIN, B, RECEIVER, SAVED, Stage, TABLE, play, settle};

const WRITE: Step = Step::Call(Service::Write);

/// A batch for A's first tenure arrives in its second. Release 0.3.0 would by then have sent the rows to B as well.
#[test]
fn a_batch_names_its_epoch() {
    play(async |sim| {
        let it = Stage::on_wals(sim).await;
        let first_copy = it.world.trap(RECEIVER, Before, WRITE, "").once();
        let write = it.send(RECEIVER, 1);
        first_copy.sprung().await;
        it.move_to(B).await;
        it.save(ADMIN, 1).await;
        it.move_to(A).await;
        let (second_copy, before) =
            (it.world.trap(RECEIVER, Before, WRITE, ""), it.world.store.keys("wal/").await);
        drop(first_copy);
        second_copy.sprung().await;
        assert!(it.world.store.keys("wal/").await.iter().all(|key| before.contains(key)));
        drop(second_copy);
        assert_eq!(write.await.unwrap(), SAVED);
        it.look().await;
    });
}

/// A's put lands after B has replayed A's WAL, and A has not heard of the move.
#[test]
fn the_owner_puts_and_then_checks() {
    play(async |sim| {
        let it = Stage::on_wals(sim).await;
        let put = it.world.trap(A, Before, Step::Put, "wal/");
        let write = it.send(A, 1);
        put.sprung().await;
        let deaf = it.deafen(A);
        it.move_to(B).await;
        it.look().await;
        drop(put);
        settle().await;
        drop(deaf);
        assert_eq!(write.await.unwrap(), SAVED);
        it.look().await;
    });
}

/// The shard goes to B and comes back while A's put is in the air. Owning it again is not enough.
#[test]
fn the_check_demands_the_same_epoch() {
    play(async |sim| {
        let it = Stage::on_wals(sim).await;
        let put = it.world.trap(A, Before, Step::Put, "wal/");
        let write = it.send(RECEIVER, 1);
        put.sprung().await;
        let deaf = it.deafen(RECEIVER);
        it.move_to(B).await;
        it.move_to(A).await;
        it.look().await;
        drop(put);
        settle().await;
        drop(deaf);
        assert_eq!(write.await.unwrap(), SAVED);
        it.look().await;
    });
}

#[test]
fn the_owner_remembers_a_batch_id() {
    play(async |sim| Stage::on_wals(sim).await.deliver_a_late_copy(WRITE, ADMIN).await);
}

/// The overwrite raises the receiver's low-water mark, so the owner has forgotten the ID.
#[test]
fn the_owner_ignores_ids_below_the_low_water_mark() {
    play(async |sim| Stage::on_wals(sim).await.deliver_a_late_copy(WRITE, RECEIVER).await);
}

/// The table is dropped under a batch. Under its old ID, the new batch would pass for a copy.
#[test]
fn a_batch_resolved_again_gets_a_new_id() {
    play(async |sim| {
        let it = Stage::on_wals(sim).await;
        let put = it.world.trap(A, Before, Step::Put, "wal/");
        let write = it.send(RECEIVER, 1);
        put.sprung().await;
        assert!(it.remove(ADMIN, TABLE, Target::Table).await);
        drop(put);
        assert_eq!(write.await.unwrap(), SAVED);
        assert_eq!(it.ask(ADMIN).await.unwrap(), Some(1));
    });
}

/// A's put lands and the shard moves. B replays the point, which is shown and overwritten before A gives its verdict.
#[test]
fn a_batch_that_a_move_overtook_is_not_saved_twice() {
    play(async |sim| {
        let it = Stage::on_wals(sim).await;
        let put = it.world.trap(A, After, Step::Put, "wal/");
        let write = it.send(RECEIVER, 1);
        put.sprung().await;
        it.move_to(B).await;
        assert_eq!(it.ask(ADMIN).await.unwrap(), Some(2));
        it.save(ADMIN, 1).await;
        drop(put);
        assert_eq!(write.await.unwrap(), SAVED);
        it.look().await;
    });
}

/// Two writes to one point share the slot that a move overtakes. The first one's value never shows, and yet it is saved.
#[test]
fn a_batch_that_its_own_slot_overwrote_is_not_sent_again() {
    play(async |sim| {
        let it = Stage::on_wals(sim).await;
        // A busy owner lingers, and so gathers both.
        tokio::join!(it.save(RECEIVER, 2), it.save(ADMIN, 3));
        let put = it.world.trap(A, After, Step::Put, "wal/");
        let writes = [it.send(A, 1), it.send(A, 1)];
        put.sprung().await;
        settle().await;
        it.move_to(B).await;
        it.look().await;
        drop(put);
        for write in writes {
            assert_eq!(write.await.unwrap(), SAVED);
        }
        it.look().await;
    });
}

/// The put lands and A dies. Every later attempt is cleanly turned away, but the point is there.
#[test]
fn a_request_that_may_have_reached_a_wal_fails_only_with_504() {
    play(async |sim| {
        let it = Stage::on_wals(sim).await;
        let put = it.world.trap(A, After, Step::Put, "wal/");
        let write = it.send(RECEIVER, 1);
        put.sprung().await;
        it.world.store.set_outage(it.nodes(), Some(Outage::Refusing));
        it.kill(A);
        assert_ne!(write.await.unwrap(), SAVED);
        it.world.store.set_outage(it.nodes(), None);
        it.move_to(B).await;
        assert_eq!(it.ask(ADMIN).await.unwrap(), Some(2));
    });
}

/// B takes a write and is told to flush while it has yet to read A's WAL, and then loses the shard.
#[test]
fn nothing_is_flushed_until_replay_is_done() {
    play(async |sim| {
        let it = Stage::on_wals(sim).await;
        let _replay = it.world.trap(B, Before, Step::Get, "wal/");
        it.move_to(B).await;
        it.save(RECEIVER, 1).await;
        let _ = timeout(Duration::from_secs(1), it.flush(B)).await;
        it.move_to(RECEIVER).await;
        it.look().await;
    });
}

/// B is slow to read A's WAL. A successor flushes, the WAL is deleted, and B's replay finds nothing.
#[test]
fn a_new_owner_answers_only_if_its_claim_is_still_the_newest() {
    play(async |sim| {
        sim.config.lock().shards.flush_interval = Duration::from_secs(1);
        let it = Stage::on_wals(sim).await;
        let replay = it.world.trap(B, Before, Step::Get, "wal/");
        it.move_to(B).await;
        let (wal, query) = (it.world.store.keys("wal/").await, it.ask(RECEIVER));
        assert!(!wal.is_empty());
        settle().await;
        let deaf = [it.deafen(B), it.deafen(RECEIVER)];
        it.move_to(ADMIN).await;
        it.until_deleted(&wal).await;
        drop(replay);
        settle().await;
        drop(deaf);
        assert_eq!(query.await.unwrap(), Some(1));
    });
}

/// A is asked for its second tenure while it still thinks it is in its first, which lacks B's write.
#[test]
fn a_scan_names_its_epoch() {
    play(async |sim| {
        let it = Stage::on_wals(sim).await;
        let deaf = it.deafen(A);
        it.move_to(B).await;
        it.save(RECEIVER, 1).await;
        it.move_to(A).await;
        let query = it.ask(RECEIVER);
        settle().await;
        drop(deaf);
        assert_eq!(query.await.unwrap(), Some(2));
    });
}

/// The planner reads its catalog, and a line with a new column is saved before the scan arrives.
#[test]
fn a_query_catches_up_with_the_stamp_of_its_data() {
    play(async |sim| {
        let it = Stage::on_wals(sim).await;
        let scan = it.world.trap(RECEIVER, Before, Step::Call(Service::Scan), "").once();
        let query = it.ask(RECEIVER);
        scan.sprung().await;
        let line = it.line(TABLE, Place { series: 0, time: 1 }, &["kw", "new"]);
        assert_eq!(it.write(ADMIN, vec![line], true).await, SAVED);
        drop(scan);
        assert_eq!(query.await.unwrap(), Some(2));
    });
}

/// The receiver has not heard that the table, and with it a column's kind, is gone.
#[test]
fn the_tail_is_read_before_a_line_is_refused() {
    play(async |sim| {
        let it = Stage::on_wals(sim).await;
        let deaf = it.deafen(RECEIVER);
        assert!(it.remove(ADMIN, TABLE, Target::Table).await);
        let mut line = it.line(TABLE, Place { series: 0, time: 1 }, &["kw"]);
        line.fields[0].integer = true;
        let hear = async {
            settle().await;
            drop(deaf);
        };
        assert_eq!(tokio::join!(it.write(RECEIVER, vec![line], true), hear).0, SAVED);
    });
}

/// A put is overtaken by the drop of another table. If that cost a second put, a run of drops would cost them all.
#[test]
fn drops_do_not_starve_writes_to_other_tables() {
    play(async |sim| {
        let it = Stage::on_wals(sim).await;
        let doomed = Table { name: "doomed", ..TABLE };
        let line = it.line(doomed, Place { series: 0, time: 0 }, &["kw"]);
        assert_eq!(it.write(ADMIN, vec![line], true).await, SAVED);
        let first_put = it.world.trap(A, Before, Step::Put, "wal/").once();
        let _later_puts = it.world.trap(A, Before, Step::Put, "wal/");
        let write = it.send(RECEIVER, 1);
        first_put.sprung().await;
        assert!(it.remove(ADMIN, doomed, Target::Table).await);
        drop(first_put);
        assert_eq!(write.await.unwrap(), SAVED);
    });
}

/// B acknowledges a write. A, which has not heard of the move, then logs a later one for the same point
/// and dies. Were the next owner to replay it, half of its line would lose to the earlier write.
#[test]
fn a_write_that_lands_in_an_ended_tenure_is_not_replayed_under_a_later_one() {
    play(async |sim| {
        let it = Stage::on_wals(sim).await;
        let place = Place { series: 0, time: 1 };
        assert_eq!(it.write(A, vec![it.line(TABLE, place, &["kw", "rpm"])], true).await, SAVED);
        let _deaf = it.deafen(A);
        it.move_to(B).await;
        it.save(RECEIVER, 1).await;
        assert_ne!(it.write(A, vec![it.line(TABLE, place, &["kw", "rpm"])], true).await, SAVED);
        it.kill(A);
        it.move_to(RECEIVER).await;
        it.look().await;
    });
}

/// A has not heard of the split. If it could still flush, it would delete a WAL that the children need.
#[test]
fn a_split_seals_the_parent() {
    play(async |sim| {
        let it = Stage::on_wals(sim).await;
        let (catalog, deaf) = (it.catalog(), it.deafen(A));
        let (shard, heir) = (catalog.shards().next().unwrap(), catalog.member_named(&Sim::name(B)).unwrap());
        let (at, owners) = (Position::new(TableId(1), 1 << 63), [heir.incarnation; 2]);
        it.commit(ADMIN, Change::Split { shard: shard.id, expected: shard.epoch, at, owners }).await.unwrap();
        settle().await;
        it.flush(A).await;
        sleep(Duration::from_secs(3)).await;
        drop(deaf);
        it.restart(B).await;
        it.look().await;
    });
}

/// B sleeps through its whole tenure, and wakes to claim a manifest that its successor already has.
#[test]
fn a_lower_epoch_never_claims_over_a_higher() {
    play(async |sim| {
        let it = Stage::on_wals(sim).await;
        let claim = it.world.trap(B, Before, Step::Get, "manifest");
        it.move_to(B).await;
        let _deaf = it.deafen(B);
        it.move_to(RECEIVER).await;
        drop(claim);
        settle().await;
        it.flush(RECEIVER).await;
        it.save(ADMIN, 1).await;
        it.look().await;
    });
}

/// A has not heard that a field is gone. Were the drop acknowledged now, a later line could be logged under
/// the old ID, and a replay would show it without that field.
#[test]
fn a_query_planned_without_a_dropped_field_gets_no_row_that_had_no_other() {
    play(async |sim| {
        let it = Stage::on_wals(sim).await;
        let line = it.line(TABLE, Place { series: 0, time: 1 }, &["rpm"]);
        assert_eq!(it.write(A, vec![line], true).await, SAVED);
        let deaf = it.deafen(A);
        let plan_late = it.on(RECEIVER, async |session| {
            let query = session.reader.begin().await.unwrap();
            sleep(Duration::from_millis(150)).await;
            windlass_sim::select(query, TABLE, false).await.unwrap()
        });
        let drop_field = async {
            sleep(Duration::from_millis(50)).await;
            assert!(it.remove(ADMIN, TABLE, Target::Field("rpm")).await);
        };
        let let_hear = async {
            sleep(Duration::from_millis(400)).await;
            drop(deaf);
        };
        let contents = tokio::join!(plan_late, drop_field, let_hear).0.unwrap();
        assert_eq!((contents.fields.len(), contents.rows.len()), (1, 1));
    });
}

#[test]
fn a_fields_drop_is_acknowledged_only_once_the_owners_know() {
    play(async |sim| {
        let it = Stage::on_wals(sim).await;
        let line = || vec![it.line(TABLE, Place { series: 0, time: 1 }, &["kw", "rpm"])];
        assert_eq!(it.write(A, line(), true).await, SAVED);
        let deaf = it.deafen(A);
        let write_and_die = async {
            settle().await;
            assert_ne!(it.write(A, line(), true).await, SAVED);
            it.kill(A);
            drop(deaf);
            it.move_to(B).await;
        };
        assert!(tokio::join!(it.remove(ADMIN, TABLE, Target::Field("rpm")), write_and_die).0);
        it.look().await;
    });
}

/// A gateway in front of the store answers every other request itself.
#[test]
fn an_odd_reply_is_taken_for_no_missing_key_and_no_empty_folder() {
    play(async |sim| {
        let it = Stage::manual(sim).await;
        let (store, key) = (it.world.backend(A), it.world.store.keys("catalog/log/").await.remove(0));
        it.world.weather().odd_reply = 0.5;
        for _ in 0..100 {
            assert!(!matches!(store.get(&key, None).await, Err(BackendError::NotFound)));
            assert!(!store.list("catalog/log/", None).await.is_ok_and(|listed| listed.is_empty()));
        }
        it.world.weather().odd_reply = 0.0;
    });
}
