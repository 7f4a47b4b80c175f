//! Finding the cut for a time, whatever the clocks did.

use windlass_base::Sequence;
use windlass_catalog::Cut;

use super::*;

impl Cluster {
    /// Makes a cut by a clock that is so many seconds ahead.
    async fn cut_ahead(&self, seconds: i64) -> Cut {
        let cut =
            PastChange::Cut { time: self.env.wall_nanos() + seconds * SECOND, after: Sequence(u64::MAX) };
        self.client.log.commit(cut).await.unwrap().last_cut().unwrap()
    }
}

#[tokio::test(start_paused = true)]
async fn dates_rise_under_skewed_clocks_and_a_time_always_means_the_same_cut() {
    let (cluster, _nodes, _) = scene(config()).await;
    let (dice, bucket, mut cuts) = (Env::seeded(1), &cluster.bucket(), Vec::<Cut>::new());
    pass(600).await;
    for _ in 0..60 {
        let cut = cluster.cut_ahead((dice.random() % 9) as i64 - 4).await;
        assert!(cuts.last().is_none_or(|last| last.time < cut.time) && cut.time <= cluster.env.wall_nanos());
        cuts.push(cut);
        pass(1).await;
        let catalog = cluster.client.log.current();
        for &cut in &cuts {
            assert_eq!(
                Past { bucket, cluster: catalog.cluster() }.cut_at(&catalog, cut.time).await,
                Ok(Some(cut))
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn after_the_clocks_were_ahead_times_on_either_side_are_restored_and_those_between_refused() {
    for ahead in [600, 400 * 86_400] {
        let (cluster, _nodes, table) = scene(config()).await;
        cluster.write(table, &fleet(0, 1)).await;
        let before = cluster.moment().await;
        cluster.write(table, &fleet(0, 2)).await;
        pass(300).await;
        for _ in 0..50 {
            cluster.cut_ahead(ahead).await;
            pass(1).await;
        }
        let between = cluster.moment().await;
        cluster.write(table, &fleet(0, 3)).await;
        let after = cluster.moment().await;
        for seconds in [0, 1200] {
            pass(seconds).await;
            cluster.write(table, &fleet(0, 4)).await;
            for (at, reading) in [(before, 1), (after, 3)] {
                let copy = cluster.restore("db", None, at, &format!("c{seconds}_{reading}")).await;
                assert_eq!(cluster.read(copy).await, fleet(0, reading));
            }
            let refusal = cluster.begin_restore("db", None, between, "between").await.err();
            assert!(
                matches!(refusal, Some(Unrestored::Failed(Error::Past(PastError::Unproved(_))))),
                "{refusal:?}"
            );
        }
        cluster.env.cancel();
    }
}

#[tokio::test(start_paused = true)]
async fn cuts_by_clocks_that_were_behind_end_no_window_and_pass_for_no_earlier_time() {
    for behind in [2 * WINDOW as i64, 400 * 86_400] {
        let (cluster, _nodes, table) = scene(config()).await;
        cluster.write(table, &fleet(0, 1)).await;
        let before = cluster.moment().await;
        cluster.write(table, &fleet(0, 2)).await;
        pass(5).await;
        let wrong = cluster.cut_ahead(-behind).await;
        let horizon = || cluster.client.log.current().horizon().unwrap().sequence;
        for reading in 3..6 {
            cluster.write(table, &fleet(0, reading)).await;
            pass(WINDOW / 4).await;
            assert!(horizon() < wrong.sequence);
        }
        let refusal = cluster.begin_restore("db", None, before, "before").await.err();
        assert!(
            matches!(refusal, Some(Unrestored::Failed(Error::Past(PastError::Unproved(_))))),
            "{refusal:?}"
        );
        pass(WINDOW / 2).await;
        cluster.write(table, &fleet(0, 6)).await;
        assert!(horizon() >= wrong.sequence);
        cluster.env.cancel();
    }
}

#[tokio::test(start_paused = true)]
async fn a_cut_that_was_held_up_passes_for_no_time_before_the_rows_that_it_took_along() {
    for has_room_for_notes in [true, false] {
        let (cluster, [a, _b], table) = scene(config()).await;
        let quiet = cluster.table("quiet", &a).await;
        cluster.write(quiet, &[(1, 1, 1)]).await;
        let (before, catalog) = (cluster.moment().await, cluster.client.log.current());
        let first = catalog.horizon().unwrap().sequence;
        let others =
            (0..4096).flat_map(|it| [catalog.note_landing(first, it), catalog.note_late_cut(first, it)]);
        if !has_room_for_notes {
            cluster.commit_all(others.flatten().collect()).await;
        }
        pass(5).await;
        cluster.client.link.hold("put catalog/");
        cluster.write(table, &[(1, 1, 1)]).await;
        let between = cluster.moment().await;
        pass(2).await;
        cluster.write(table, &[(1, 2, 2)]).await;
        cluster.client.link.release("put catalog/");
        let after = cluster.moment().await;
        for seconds in [0, 600] {
            pass(seconds).await;
            let refusal = cluster.begin_restore("db", None, between, "between").await.err();
            assert!(matches!(refusal, Some(Unrestored::Uncut(_))), "{refusal:?}");
            let copy = cluster.restore("quiet", None, between, &format!("quiet{seconds}")).await;
            assert_eq!(cluster.read(copy).await, [(1, 1, 1)]);
            for (at, count) in [(before, 0), (after, 2)].into_iter().filter(|_| has_room_for_notes) {
                let copy = cluster.restore("db", None, at, &format!("c{seconds}_{count}")).await;
                assert_eq!(cluster.read(copy).await.len(), count);
            }
        }
        cluster.env.cancel();
    }
}
