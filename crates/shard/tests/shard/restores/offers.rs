//! An undo that was offered is honoured.

use super::*;

#[tokio::test(start_paused = true)]
async fn a_lowering_is_refused_if_a_deletion_has_come_since_its_check() {
    let (cluster, _nodes, table) = scene(config()).await;
    let lower = |entry| {
        let begin = Change::Descend(DescentStep::Begin { to: LOWEST_LEVEL });
        cluster.client.log.commit(vec![begin, PastChange::NoUndoSince { entry }.into()])
    };
    let checked = cluster.client.log.current().sequence();
    cluster.commit(delete_device(table, 7)).await;
    assert!(lower(checked).await.is_err());
    let checked = cluster.client.log.current().sequence();
    cluster.erase_device(table, 8).await;
    assert!(lower(checked).await.unwrap().descent().is_some());
}

#[tokio::test(start_paused = true)]
async fn an_abandoned_lowering_leaves_the_past_whole_and_its_own_deletions_final() {
    let (cluster, [_a, b], table) = scene(config()).await;
    let stuck = cluster.table("stuck", &b).await;
    cluster.write(table, &fleet(0, 1)).await;
    cluster.commit(delete_device(table, 7)).await;
    b.link.hold("put shard/");
    cluster.write(stuck, &[(1, 1, 1)]).await;
    let since = cluster.client.log.commit(DescentStep::Begin { to: LOWEST_LEVEL }).await.unwrap().sequence();
    cluster.commit(delete_device(table, 8)).await;
    pass(100).await;
    cluster.write(table, &[(100, 0, 1)]).await;
    let within = cluster.moment().await;
    pass(200).await;
    cluster.client.log.commit(DescentStep::Abandon { since }).await.unwrap();
    b.link.release("put shard/");
    let all = without(8, [fleet(0, 1), vec![(100, 0, 1)]].concat());
    assert_eq!(
        cluster.read(cluster.restore("db", None, within, "copy").await).await,
        without(7, all.clone())
    );
    cluster.undelete(table).await.unwrap();
    assert_eq!(cluster.read(table).await, all);
}

#[tokio::test(start_paused = true)]
async fn a_longer_offer_and_a_lost_marker_leave_a_deletion_undoable() {
    let (cluster, _nodes, table) = scene(config()).await;
    cluster.write(table, &fleet(0, 1)).await;
    let until = cluster.env.wall_nanos() + 3 * WINDOW as i64 * SECOND;
    cluster
        .commit_all(vec![delete_device(table, 7), Change::offer_undo(Duration::from_secs(3 * WINDOW), until)])
        .await;
    pass(2 * WINDOW).await;
    cluster.store.delete(windlass_cuts::keys::BEGUN[0]).await.unwrap();
    cluster.undelete(table).await.unwrap();
    assert_eq!(cluster.read(table).await, fleet(0, 1));
    pass(3 * WINDOW).await;
    assert_eq!(cluster.past_keys().await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_segment_that_is_marked_twice_goes_with_its_last_marker() {
    let (cluster, _nodes, table) = scene(config()).await;
    let (bucket, log) = (&cluster.bucket(), &cluster.client.log);
    let (past, segment) =
        (Past { bucket, cluster: log.current().cluster() }, [format!("shard/{}/9/twice", table.database)]);
    bucket.put(&segment[0], "rows".into()).await.unwrap();
    for (reading, is_marked) in [(1, true), (2, true), (3, false)] {
        if is_marked {
            past.mark(table.database, &segment, log.fresh().await.unwrap().sequence(), 0).await.unwrap();
        }
        cluster.write(table, &fleet(0, reading)).await;
        pass(WINDOW * 3 / 4).await;
        assert_eq!(past.marked(table.database, None).await.unwrap().contains(&segment[0]), is_marked);
        assert_eq!(bucket.get(&segment[0]).await.unwrap().is_some(), is_marked);
    }
}

/// Release 0.8.1 would take it for a deletion of nothing.
#[tokio::test(start_paused = true)]
async fn the_level_falls_only_once_no_state_has_a_delete_by_any_value() {
    for is_final in [false, true] {
        let cluster = Cluster::with_config(config()).await;
        let table = cluster.table("db", &cluster.node("a").await).await;
        pass(2).await;
        let (log, database) = (&cluster.client.log, table.database);
        cluster.write(table, &fleet(0, 1)).await;
        let at = cluster.moment().await;
        let tags = vec![(windlass_base::ColumnId(0), RowFilter::ANY_VALUE.into())];
        let rows = RowFilter { first: i64::MIN, last: i64::MAX, tags };
        let delete = Change::DeleteRows { database, table: table.id, rows, nonce: 1 };
        let terms = is_final.then(|| Hint::Final.on(database));
        cluster.commit_all(terms.into_iter().chain([delete.clone()]).collect()).await;
        cluster.write(table, &[(1, 5, 1)]).await;

        log.commit(DescentStep::Begin { to: LOWEST_LEVEL }).await.unwrap();
        assert!(log.commit(delete).await.is_err());
        let is_left = || log.current().left_to_undo().iter().any(|it| it.what.contains("any value"));
        assert!(is_left());
        pass(WINDOW * 3 / 4).await;
        assert_eq!(is_left(), !is_final, "only an offer to undo it is waited for");
        pass(WINDOW).await;
        assert!(!is_left() && log.current().database(database).unwrap().delete_count() == 0);
        assert!(cluster.try_restore("db", at, "copy").await.is_err());
        assert_eq!(cluster.read(table).await, [(1, 5, 1)]);
        cluster.env.cancel();
    }
}
