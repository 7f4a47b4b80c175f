//! Batches that are in doubt, late or out of date: each is saved once or not at all, and its client is told which.

use std::time::Duration;

use futures::StreamExt;
use tokio::time::{Instant, sleep, timeout};
use windlass_catalog::records::{CLOSURE, RECEIPTS, SIGNED_BATCHES};
use windlass_catalog::{Catalog, Change, Record, Terms, Token};
use windlass_ingest::{Author, Outcome, Permit, Precision, Presence, WriteOptions};
use windlass_scan::Scan;
use windlass_sim::history::{Place, Table, Target};
use windlass_sim::world::Moment::{After, Before};
use windlass_sim::world::{Outage, Step, Tier};

use crate::{A, ADMIN, B, RECEIVER, SAVED, STREAM, Stage, TABLE, WRITER, play, settle};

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

impl Stage {
    /// Writes to a table that the history leaves out.
    pub async fn write_as(&self, author: Author, line: &'static str) -> Outcome {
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
