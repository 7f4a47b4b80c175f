//! One race for each rule of the write streams. Each test fails without its rule.

use std::time::Duration;

use futures::StreamExt;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};
use windlass_base::ShardId;
use windlass_catalog::records::{CLOSURE, RECEIPTS, SIGNED_BATCHES};
use windlass_catalog::wire::Wire;
use windlass_catalog::{Ailment, Catalog, Change, Record, Terms, Token};
use windlass_ingest::{Author, Outcome, Permit, Precision, Presence, WriteOptions};
use windlass_peer::Service;
use windlass_scan::Scan;
use windlass_sim::history::{Place, Table, Target};
use windlass_sim::world::Moment::{After, Before};
use windlass_sim::world::{NodeId, Outage, Step, Tier, World};
use windlass_stream::message::{Ask, Request};

use crate::{A, ADMIN, B, RECEIVER, SAVED, STREAM, Stage, TABLE, WRITER, play, settle};

/// The writer's put lands after its generation has ended, at once or once all around the seal has been trimmed.
#[test]
fn a_seal_stops_a_writer_that_has_not_heard() {
    for trimmed in [false, true] {
        play(async |sim| {
            let it = Stage::streaming(sim).await;
            let put = it.hold_next_slot(Before).await;
            let write = it.send(WRITER, 1);
            put.sprung().await;
            let deaf = it.deafen(WRITER);
            it.depose().await;
            if trimmed {
                it.save(RECEIVER, 2).await;
                it.trim(A).await;
                settle().await;
            }
            drop(put);
            settle().await;
            drop(deaf);
            it.world.wires.mend(it.links(WRITER));
            assert!(write.await.unwrap().is_some());
            it.look().await;
        });
    }
}

/// A later slot has landed beyond one that has not. Neither has settled, so the generation ends before both.
#[test]
fn a_seal_goes_in_the_first_hole() {
    play(async |sim| {
        let it = Stage::streaming(sim).await;
        let put = it.hold_next_slot(Before).await;
        let first = it.send(RECEIVER, 1);
        put.sprung().await;
        let second = it.send(B, 2);
        settle().await;
        assert_eq!(it.slots().await.len(), 2);
        it.depose().await;
        assert_eq!([first.await.unwrap(), second.await.unwrap()], [SAVED; 2]);
        assert_eq!(it.ask(ADMIN).await.unwrap(), Some(3));
    });
}

/// The store loses a slot that later ones call settled. Queries fail until it is back, and nothing after it is cut off.
#[test]
fn a_lost_or_garbled_slot_is_damage_and_no_end() {
    for garble in [false, true] {
        play(async |sim| {
            let it = Stage::streaming(sim).await;
            for time in 1..5 {
                it.save(RECEIVER, time).await;
            }
            let spoiled = it.spoil(&it.slots().await[1].key(), garble).await.unwrap();
            let generation = it.stream().current().number;
            it.restart_all().await;
            it.until(|| it.stream().current().number > generation).await;
            sleep(Duration::from_secs(10)).await;
            it.ask(ADMIN).await.unwrap();
            it.mend(spoiled).await;
            sleep(Duration::from_secs(10)).await;
            assert_eq!(it.ask(ADMIN).await.unwrap(), Some(5));
        });
    }
}

/// The writer cannot commit a floor. If it deleted all the same, the next sealer would end the stream too early.
/// Its two slots with rows stay, and the blank one after them.
#[test]
fn slots_are_deleted_only_below_the_committed_floor() {
    play(async |sim| {
        let it = Stage::streaming(sim).await;
        it.save(RECEIVER, 1).await;
        it.look().await;
        let _commits = [(Step::Call(Service::Log), ""), (Step::Put, "catalog/log/")]
            .map(|(step, target)| it.world.trap(WRITER, Before, step, target).failing());
        // A peer that took the stream would raise the floor, and so hide an early deletion.
        let _seals = [A, B, RECEIVER, ADMIN].map(|node| it.world.trap(node, Before, Step::List, "wal/s"));
        it.flush(A).await;
        let stored = it.slots().await;
        for _ in 0..150 {
            settle().await;
            assert!(it.slots().await.starts_with(&stored) || it.stream().floor > 0);
        }
        assert_eq!(it.slots().await.len(), if it.stream().floor == 0 { 3 } else { 0 });
    });
}

/// A sealer stalls before its listing. The writer lives on and trims, and the hole that the sealer finds is no end.
/// It was asked to seal as a stuck writer of 0.8.1 asks, since a writer that is sidelined would end its own generation.
#[test]
fn no_generation_ends_below_the_floor() {
    play(async |sim| {
        let it = Stage::streaming(sim).await;
        let (listing, stream) = (it.world.trap(B, Before, Step::List, "wal/s"), it.stream());
        let sealing = it.ask_to_relieve(B);
        listing.sprung().await;
        it.save(WRITER, 1).await;
        it.save(WRITER, 2).await;
        it.trim(A).await;
        drop(listing);
        sealing.await.unwrap();
        assert_eq!(it.stream().current(), stream.current());
        it.save(RECEIVER, 3).await;
        it.look().await;
    });
}

#[test]
fn the_floor_waits_for_flushes() {
    play(async |sim| {
        let it = Stage::streaming(sim).await;
        it.look().await;
        sleep(Duration::from_secs(1)).await;
        it.restart_all().await;
        it.look().await;
    });
}

/// A asks for rows that B, its successor, has since flushed and let go. A must not pass over them and answer.
#[test]
fn only_a_tenure_that_lasts_passes_over_a_floor() {
    play(async |sim| {
        let it = Stage::streaming(sim).await;
        // Or the trim would wait for this, and A would meanwhile turn to the asker for a way to the writer.
        it.until(|| it.catalog().manifested().contains(ShardId(1))).await;
        let fetch = it.world.trap(A, Before, STREAM, "");
        it.save(RECEIVER, 1).await;
        // An asker that hears of the move does not wait for A's answer.
        let query = it.ask(RECEIVER);
        settle().await;
        let [deaf_owner, deaf] = [A, RECEIVER].map(|node| it.deafen(node));
        it.move_to(B).await;
        it.trim(B).await;
        drop((fetch, deaf_owner));
        settle().await;
        drop(deaf);
        assert_eq!(query.await.unwrap(), Some(2));
    });
}

/// The same while a shard that cannot be flushed holds the floor. The writer then says nothing of the rows that are gone.
#[test]
fn only_a_tenure_that_lasts_passes_over_freed_slots() {
    play(async |sim| {
        sim.config.lock().shards.streams.kept_bytes = 1;
        let it = Stage::streaming(sim).await;
        it.look().await;
        let _stuck = it.world.trap(None, Before, Step::Put, "shard/2/");
        let line = it.line(Table { database: "stuck", name: "t" }, Place { series: 0, time: 0 }, &["kw"]);
        assert_eq!(it.write(RECEIVER, vec![line], true).await, SAVED);
        let fetch = it.world.trap(A, Before, STREAM, "");
        for time in 1..6 {
            it.save(RECEIVER, time).await;
        }
        let query = it.ask(RECEIVER);
        settle().await;
        let deaf = [A, RECEIVER].map(|node| it.deafen(node));
        it.move_to(B).await;
        it.flush(B).await;
        it.until(|| it.stream().trimmed_to() == 7).await;
        assert_eq!(it.stream().floor, 1);
        // The writer has them in memory until it hears of its own commit.
        settle().await;
        drop(fetch);
        settle().await;
        drop(deaf);
        assert_eq!(query.await.unwrap(), Some(6));
    });
}

/// The writer has not heard of a deletion that was acknowledged before the write was sent.
#[test]
fn a_deletion_takes_no_later_write() {
    play(async |sim| {
        let it = Stage::streaming(sim).await;
        let deaf = it.deafen(WRITER);
        let delete_and_write = async {
            assert!(it.remove(ADMIN, TABLE, Target::Rows { series: None, times: 0..=9 }).await);
            it.save(RECEIVER, 1).await;
        };
        let hear = async {
            sleep(Duration::from_millis(400)).await;
            drop(deaf);
        };
        tokio::join!(delete_and_write, hear);
        assert_eq!(it.ask(ADMIN).await.unwrap(), Some(1));
    });
}

/// The receiver has not heard, and resolves a line to the ID that its field used to have.
#[test]
fn a_writer_refuses_a_batch_whose_names_have_changed() {
    for change in [Target::Field("kw"), Target::FieldName("kw"), Target::Table, Target::Database] {
        play(async |sim| {
            let it = Stage::streaming(sim).await;
            let deaf = it.deafen(RECEIVER);
            assert!(it.remove(ADMIN, TABLE, change.clone()).await);
            let write = it.send(RECEIVER, 1);
            settle().await;
            drop(deaf);
            assert_eq!(write.await.unwrap(), SAVED);
            it.look().await;
        });
    }
}

/// The writer learns of the eviction only by its read of the tail.
#[test]
fn an_evicted_receiver_gets_nothing_acknowledged() {
    play(async |sim| {
        let it = Stage::streaming(sim).await;
        let (_deaf, deaf_writer) = (it.deafen(RECEIVER), it.deafen(WRITER));
        let member = it.instance(RECEIVER).node.session().unwrap().incarnation;
        it.commit(ADMIN, Change::Evict { member }).await.unwrap();
        let write = it.send(RECEIVER, 1);
        sleep(Duration::from_millis(30)).await;
        drop(deaf_writer);
        assert_ne!(write.await.unwrap(), SAVED);
    });
}

/// The owner has not heard of a column, and a query that was planned without it gets a row that has it.
#[test]
fn an_owner_catches_up_with_a_slots_stamp() {
    play(async |sim| {
        let it = Stage::streaming(sim).await;
        let scan = it.world.trap(RECEIVER, Before, Step::Call(Service::Scan), "").once();
        let query = it.ask(RECEIVER);
        scan.sprung().await;
        let deaf = it.deafen(A);
        let line = it.line(TABLE, Place { series: 0, time: 1 }, &["kw", "new"]);
        assert_eq!(it.write(ADMIN, vec![line], true).await, SAVED);
        let stamp = it.catalog().sequence();
        drop(scan);
        settle().await;
        assert!(
            !query.is_finished() || it.instance(A).node.session().unwrap().log.current().sequence() >= stamp
        );
        drop(deaf);
        assert_eq!(query.await.unwrap(), Some(2));
    });
}

#[test]
fn a_scan_by_the_writer_needs_no_fetch() {
    play(async |sim| {
        let it = Stage::streaming(sim).await;
        it.look().await;
        let _fetches = it.world.trap(A, Before, STREAM, "");
        for time in 1..4 {
            it.save(RECEIVER, time).await;
            assert_eq!(it.ask(WRITER).await.unwrap(), Some(1 + time as usize));
        }
    });
}

/// The scan that carries a row is overtaken by the next, which takes it that the owner has that row.
#[test]
fn a_push_that_leaves_a_gap_is_passed_over() {
    play(async |sim| {
        let it = Stage::streaming(sim).await;
        it.look().await;
        it.save(RECEIVER, 1).await;
        let scan = it.world.trap(WRITER, Before, Step::Call(Service::Scan), "").once();
        let overtaken = it.ask(WRITER);
        scan.sprung().await;
        it.save(RECEIVER, 2).await;
        assert_eq!(it.ask(WRITER).await.unwrap(), Some(3));
        drop(scan);
        assert_eq!(overtaken.await.unwrap(), Some(3));
    });
}

/// A slot that was cut before a deletion is still in the air. It must not land once the deletion is forgotten.
#[test]
fn a_deletion_is_not_retired_past_a_slot_in_flight() {
    play(async |sim| {
        sim.config.lock().shards.flush_interval = Duration::from_millis(200);
        let it = Stage::streaming(sim).await;
        let put = it.world.trap(WRITER, Before, Step::Put, "wal/s");
        let write = it.send(RECEIVER, 1);
        put.sprung().await;
        assert!(it.remove(ADMIN, TABLE, Target::Rows { series: None, times: 0..=9 }).await);
        write.await.unwrap();
        drop(put);
        it.until(|| it.count("delete_retirements") > 0).await;
        assert_eq!(it.ask(ADMIN).await.unwrap(), Some(0));
    });
}

/// The same, while no seal can take that slot's place either.
#[test]
fn a_deletion_waits_for_a_slot_that_nobody_can_seal() {
    play(async |sim| {
        sim.config.lock().shards.flush_interval = Duration::from_millis(200);
        let it = Stage::streaming(sim).await;
        let put = it.world.trap(WRITER, Before, Step::Put, "wal/s");
        let seals = [A, B, RECEIVER, ADMIN].map(|node| it.world.trap(node, Before, Step::Put, "wal/s"));
        let write = it.send(RECEIVER, 1);
        put.sprung().await;
        assert!(it.remove(ADMIN, TABLE, Target::Rows { series: None, times: 0..=9 }).await);
        sleep(Duration::from_secs(60)).await;
        assert_eq!(it.count("delete_retirements"), 0);
        drop(put);
        settle().await;
        drop(seals);
        write.await.unwrap();
        it.until(|| it.count("delete_retirements") > 0).await;
        it.look().await;
    });
}

/// A batch's slot lands and its writer is deposed. The point is shown and overwritten before the receiver asks again.
/// If that slot is gone by then, its receipt tells. Without that, as when an older release has trimmed, nobody can.
#[test]
fn a_batch_in_doubt_is_looked_for_and_never_saved_twice() {
    for (trimmed, is_known) in [(false, true), (true, true), (true, false)] {
        play(async |sim| {
            let it = Stage::streaming(sim).await;
            let put = it.hold_next_slot(After).await;
            let write = it.send(RECEIVER, 1);
            put.sprung().await;
            let cut: Vec<_> = it.nodes().into_iter().map(|other| (RECEIVER, other)).collect();
            it.world.wires.cut(cut.clone());
            let deaf = it.deafen(RECEIVER);
            it.depose().await;
            assert_eq!(it.ask(ADMIN).await.unwrap(), Some(2));
            it.save(ADMIN, 1).await;
            if trimmed {
                it.trim(A).await;
                if !is_known {
                    let note = it.catalog().attachments().of_type(RECEIPTS).next().unwrap().clone();
                    let removal = Record { tombstone: true, body: Default::default(), ..note };
                    it.commit(ADMIN, Change::Attach(removal)).await.unwrap();
                }
                // As the idle writer would end its own generation. The next one never sees the trimmed slots.
                let (stream, writer) = (it.stream(), it.stream().writer());
                let (stream, generation, end) = (stream.id, stream.current().number, stream.floor);
                let ended = Change::EndGeneration {
                    stream,
                    generation,
                    end,
                    sealed: false,
                    writer,
                    handoffs: vec![],
                };
                it.commit(ADMIN, ended).await.unwrap();
            }
            it.look().await;
            drop(deaf);
            it.world.wires.mend(cut.into_iter().filter(|link| link.1 != WRITER));
            let outcome = write.await.unwrap();
            assert!(
                if is_known { outcome == SAVED } else { matches!(outcome, Some(Outcome::Unknown(_))) },
                "{outcome:?}"
            );
            it.look().await;
        });
    }
}

/// The receiver has missed some trims, so its batch names a slot that is gone. The writer is paused and never gets it.
#[test]
fn a_receiver_that_knows_an_old_floor_is_told_that_its_batch_was_not_saved() {
    play(async |sim| {
        let it = Stage::streaming(sim).await;
        let deaf = it.deafen(RECEIVER);
        for time in 1..4 {
            it.save(B, time).await;
            it.trim(A).await;
        }
        let batch = it.world.trap(RECEIVER, Before, STREAM, "").once();
        let write = it.send(RECEIVER, 9);
        batch.sprung().await;
        it.instance(WRITER).process.pause();
        drop((batch, deaf));
        assert_eq!(write.await.unwrap(), SAVED);
        it.instance(WRITER).process.resume();
        it.look().await;
    });
}

/// Whichever node stands still, and however many find that out at once, the others' writes go on.
#[test]
fn a_paused_writer_or_owner_holds_writes_up_for_under_half_a_second() {
    for (victim, generations) in [(WRITER, 1), (A, 0), (ADMIN, 0)] {
        play(async |sim| {
            let it = Stage::streaming(sim).await;
            let mut others = it.nodes();
            others.retain(|&node| node != victim);
            for &node in &others {
                it.save(node, 0).await;
            }
            let (before, began) = (it.stream().current().number, Instant::now());
            it.instance(victim).process.pause();
            futures::future::join_all(others.iter().map(|&node| it.save(node, 1 + node as i64))).await;
            assert!(began.elapsed() < Duration::from_millis(500), "{:?}", began.elapsed());
            it.instance(victim).process.resume();
            assert_eq!(it.ask(B).await.unwrap(), Some(5));
            assert_eq!(it.stream().current().number, before + generations);
        });
    }
}

/// If each sealed, two such nodes would end generations in turn.
#[test]
fn nodes_that_are_cut_from_the_writer_alone_go_through_a_peer() {
    play(async |sim| {
        let it = Stage::streaming(sim).await;
        let before = it.stream().current().number;
        it.world.wires.cut([A, RECEIVER].into_iter().flat_map(|node| [(node, WRITER), (WRITER, node)]));
        for time in 1..40 {
            it.save(RECEIVER, time).await;
            it.look().await;
            settle().await;
        }
        assert!(it.stream().current().number <= before + 1, "{:?}", it.stream());
    });
}

/// The writer fails before a referred write's slot has landed, or after. Either way the write takes effect once.
#[test]
fn a_referred_write_outlives_its_writer() {
    for moment in [Before, After] {
        play(async |sim| {
            sim.config.lock().log.direct_readers = 1;
            let it = Stage::streaming(sim).await;
            let put = it.hold_next_slot(moment).await;
            let write = it.send(B, 1);
            put.sprung().await;
            let loaded = it.on(B, async |session| session.log.loaded_parts()).await.unwrap();
            assert_eq!(loaded, [], "the writer has done the parsing");
            it.depose().await;
            assert_eq!(write.await.unwrap(), SAVED);
            it.save(ADMIN, 1).await;
            drop(put);
            settle().await;
            assert_eq!(it.ask(ADMIN).await.unwrap(), Some(2));
        });
    }
}

/// Every copy of a batch is held until its client has had 504, and has overwritten or deleted its point.
#[test]
fn a_batch_that_arrives_after_its_504_undoes_nothing() {
    for deletes in [false, true] {
        play(async |sim| {
            let it = Stage::streaming(sim).await;
            let copies = it.world.trap(RECEIVER, Before, STREAM, "");
            assert!(matches!(it.send(RECEIVER, 0).await.unwrap(), Some(Outcome::Unknown(_))));
            match deletes {
                true => assert!(it.remove(ADMIN, TABLE, Target::Rows { series: None, times: 0..=0 }).await),
                false => it.save(B, 0).await,
            }
            drop(copies);
            settle().await;
            it.look().await;
        });
    }
}

#[test]
fn a_stuck_writer_of_the_older_release_is_relieved() {
    play(async |sim| {
        let it = Stage::streaming(sim).await;
        it.ask_to_relieve(B).await.unwrap();
        it.save(RECEIVER, 1).await;
        assert_eq!((it.writers(), it.ask(ADMIN).await.unwrap()), (vec![B], Some(2)));
    });
}

impl Stage {
    /// From an address that is no member's.
    fn ask_to_relieve(&self, sealer: NodeId) -> JoinHandle<()> {
        let (network, stream, sequence) = (self.world.network(99), self.stream(), self.catalog().sequence());
        let (generation, ask) = (stream.current().number, Ask::Relieve { settled: 0 });
        let request = Request { stream: stream.id, generation, sequence, ask }.encode().into();
        tokio::spawn(async move {
            network.call(&World::address(sealer).into(), Service::Stream, request).await.unwrap();
        })
    }

    /// Writes to a table that the history leaves out.
    async fn write_as(&self, author: Author, line: &'static str) -> Outcome {
        let options = WriteOptions { precision: Precision::Nanoseconds, accept_partial: true };
        let sent = self.on(RECEIVER, async move |session| {
            let grant = |catalog: &Catalog, _: &str| author.token.is_none_or(|it| catalog.lists_token(&it));
            let (target, permit) = (
                windlass_ingest::Target::Database(TABLE.database),
                Permit { grant: &grant, author: &author, points: None },
            );
            session.receiver.write_after(Duration::ZERO, target, permit, line.into(), options).await
        });
        sent.await.unwrap()
    }
}

/// Below that level a writer of the older release could not read the batch.
#[test]
fn a_batch_that_arrives_after_its_token_was_revoked_is_refused_at_the_level_that_names_it() {
    for (level, is_named) in [(SIGNED_BATCHES.level(), true), (CLOSURE.level(), false)] {
        play(async |sim| {
            let (it, hash) = (Stage::hasty(sim, level).await, [7; 32]);
            let token = Token {
                name: "agent".into(),
                hash,
                grants: vec![],
                created_at: 0,
                terms: Terms { operator: true, ..Terms::default() },
            };
            it.commit(RECEIVER, token.creation()).await.unwrap();
            let author = Author { token: Some(hash), ..Author::default() };
            assert_eq!(Some(it.write_as(author.clone(), "late kw=1 1").await), SAVED);
            let held = it.world.trap(RECEIVER, Before, STREAM, "");
            let revoke = async {
                held.sprung().await;
                it.commit(ADMIN, Change::RevokeToken { hash }).await.unwrap();
                drop(held);
            };
            let (outcome, ()) = tokio::join!(it.write_as(author, "late kw=1 2"), revoke);
            assert_eq!(matches!(outcome, Outcome::Unavailable(_)), is_named, "{outcome:?}");
            assert_eq!(outcome == Outcome::Saved, !is_named);
        });
    }
}

/// The close is seen before the batch is sent, or while it is held up. Meanwhile a point was written, or the table dropped.
#[test]
fn a_write_whose_client_may_have_gone_is_saved_only_where_nothing_newer_is() {
    for (newer, is_saved) in [(Some("late kw=3 3"), true), (Some("late kw=3 2"), false), (None, false)] {
        for is_under_way in [false, true] {
            play(async |sim| {
                let it = Stage::streaming(sim).await;
                assert_eq!(Some(it.write_as(Author::default(), "late kw=1 1").await), SAVED);
                let database = it.catalog().database_named(TABLE.database).unwrap().id;
                let log = it.instance(ADMIN).node.session().unwrap().log.clone();
                let (presence, sent_at) = (Presence::default(), Instant::now());
                let write = it.write_as(
                    Author { presence: Some(presence.clone()), ..Author::default() },
                    "late kw=2 2",
                );
                let meanwhile = async {
                    settle().await;
                    if let Some(line) = newer {
                        let options =
                            WriteOptions { precision: Precision::Nanoseconds, accept_partial: true };
                        let sent = it.on(B, async move |at| {
                            at.receiver.write(TABLE.database, line.into(), options).await
                        });
                        assert_eq!(sent.await, SAVED);
                    } else {
                        let table = log.table(database, "late").await.unwrap().unwrap().id;
                        it.commit(ADMIN, Change::DropTable { database, table }).await.unwrap();
                    }
                    presence.doubt(sent_at);
                };
                let outcome = if is_under_way {
                    let held = it.world.trap(RECEIVER, Before, STREAM, "");
                    tokio::join!(write, async { (meanwhile.await, drop(held)) }).0
                } else {
                    meanwhile.await;
                    write.await
                };
                assert!(
                    if is_saved {
                        outcome == Outcome::Saved
                    } else {
                        matches!(outcome, Outcome::Unavailable(_))
                    },
                    "{outcome:?}"
                );
                log.fresh().await.unwrap();
                assert_eq!(log.table(database, "late").await.unwrap().is_some(), newer.is_some());
            });
        }
    }
}

/// Its other requests and its trials of the store pass. So do the next writers', until only one is left.
#[test]
fn a_writer_whose_slots_alone_do_not_land_is_sidelined() {
    play(async |sim| {
        let it = Stage::hasty(sim, windlass_catalog::SUPPORTED_LEVEL).await;
        let mut traps = Vec::new();
        for time in 1..=4 {
            let (writer, node, began) = (it.stream().writer(), it.writers()[0], Instant::now());
            traps.push(it.world.trap(node, Before, Step::Put, "wal/s"));
            let write = it.send(node, time);
            it.until(|| it.stream().writer() != writer).await;
            assert!(began.elapsed() < Duration::from_secs(7), "{:?}", began.elapsed());
            assert_eq!(it.catalog().ailment(writer), Some(Ailment::Storeless));
            write.await.unwrap();
            // Or it would be reinstated.
            traps.push(it.world.trap(node, Before, Step::Put, "cluster/trial"));
        }
        it.save(RECEIVER, 5).await;
        it.look().await;
    });
}

/// The batch is held up on its way to the writer, or in its put. Its table is one that the history leaves out.
#[test]
fn an_abandoned_batch_shows_right_after_a_fence_or_never() {
    for has_arrived in [false, true] {
        play(async |sim| {
            let it = Stage::streaming(sim).await;
            let write = async |line: &'static str, patience| {
                let options = WriteOptions { precision: Precision::Nanoseconds, accept_partial: true };
                let sent = it.on(RECEIVER, async move |session| {
                    timeout(patience, session.receiver.write(TABLE.database, line.into(), options)).await
                });
                sent.await.unwrap().ok()
            };
            let database = it.catalog().database_named(TABLE.database).unwrap().id;
            let count = async || {
                let rows = it.on(ADMIN, async move |session| {
                    let query = session.reader.begin().await.unwrap();
                    let scan =
                        Scan::rows(query.table(database, "late").await.unwrap().unwrap().id, Vec::new());
                    query
                        .scan(database, scan)
                        .await
                        .unwrap()
                        .map(|frame| frame.unwrap().len())
                        .collect::<Vec<_>>()
                        .await
                });
                rows.await.unwrap().into_iter().sum::<usize>()
            };
            assert_eq!(write("late kw=1 1", Duration::from_secs(5)).await, SAVED);
            let held = if has_arrived {
                it.hold_next_slot(Before).await
            } else {
                it.world.trap(RECEIVER, Before, STREAM, "")
            };
            assert_eq!(write("late kw=1 2", Duration::from_millis(100)).await, None);
            let fenced = async {
                it.on(ADMIN, async move |session| session.shards.streams().fence(&[database]).await)
                    .await
                    .unwrap();
                count().await
            };
            let release = async {
                sleep(Duration::from_millis(200)).await;
                drop(held);
                settle().await;
            };
            let (seen, ()) = tokio::join!(fenced, release);
            let expected = 1 + usize::from(has_arrived);
            assert_eq!((seen, count().await), (expected, expected));
        });
    }
}

/// The table is dropped under a batch. Under its old ID, the new batch would pass for a copy.
#[test]
fn a_batch_resolved_again_gets_a_new_id() {
    play(async |sim| {
        let it = Stage::streaming(sim).await;
        let batch = it.world.trap(RECEIVER, Before, STREAM, "");
        let write = it.send(RECEIVER, 1);
        batch.sprung().await;
        assert!(it.remove(ADMIN, TABLE, Target::Table).await);
        drop(batch);
        assert_eq!(write.await.unwrap(), SAVED);
        assert_eq!(it.ask(ADMIN).await.unwrap(), Some(1));
    });
}

/// The put lands and the writer dies. Every later attempt is cleanly turned away, but the point is there.
#[test]
fn a_request_that_may_have_reached_a_slot_fails_only_with_504() {
    play(async |sim| {
        let it = Stage::streaming(sim).await;
        let put = it.hold_next_slot(After).await;
        let write = it.send(RECEIVER, 1);
        put.sprung().await;
        it.world.store.set_outage(Tier::Main, it.nodes(), Some(Outage::Refusing));
        it.kill(WRITER);
        assert_ne!(write.await.unwrap(), SAVED);
        it.world.store.set_outage(Tier::Main, it.nodes(), None);
        assert_eq!(it.ask(ADMIN).await.unwrap(), Some(2));
    });
}

/// The receiver has not heard that the table, and with it a column's kind, is gone.
#[test]
fn the_tail_is_read_before_a_line_is_refused() {
    play(async |sim| {
        let it = Stage::manual(sim).await;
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
        let it = Stage::streaming(sim).await;
        let doomed = Table { name: "doomed", ..TABLE };
        let line = it.line(doomed, Place { series: 0, time: 0 }, &["kw"]);
        assert_eq!(it.write(ADMIN, vec![line], true).await, SAVED);
        let first_put = it.hold_next_slot(Before).await;
        let _later_puts = it.world.trap(WRITER, Before, Step::Put, "wal/");
        let write = it.send(RECEIVER, 1);
        first_put.sprung().await;
        assert!(it.remove(ADMIN, doomed, Target::Table).await);
        drop(first_put);
        assert_eq!(write.await.unwrap(), SAVED);
    });
}

/// The writer has not heard that a field is gone. Were a later line saved under the old ID, it would show without that field.
#[test]
fn no_line_is_torn_by_a_drop_that_its_writer_has_not_heard_of() {
    play(async |sim| {
        let it = Stage::streaming(sim).await;
        let line = || vec![it.line(TABLE, Place { series: 0, time: 1 }, &["kw", "rpm"])];
        assert_eq!(it.write(WRITER, line(), true).await, SAVED);
        let deaf = it.deafen(WRITER);
        let write_and_die = async {
            settle().await;
            assert_ne!(it.write(WRITER, line(), true).await, SAVED);
            it.kill(WRITER);
            drop(deaf);
        };
        assert!(tokio::join!(it.remove(ADMIN, TABLE, Target::Field("rpm")), write_and_die).0);
        it.look().await;
    });
}
