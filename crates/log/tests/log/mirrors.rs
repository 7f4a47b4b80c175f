//! The log of a standby site.

use std::time::Duration;

use tokio::time::sleep;
use windlass_catalog::{Change, SUPPORTED_LEVEL};
use windlass_log::stored::{entry_key, read_root};
use windlass_log::{Log, LogConfig};

use crate::fixture::Cluster;

#[tokio::test(start_paused = true)]
async fn a_mirror_that_opens_at_its_checkpoint_has_that_entry_as_soon_as_the_bucket_does() {
    for is_lost in [false, true] {
        let cluster = Cluster::new(LogConfig { checkpoint_entries: 3, ..LogConfig::default() });
        let (primary, bucket) = (cluster.join("primary").await, cluster.bucket());
        let last = || primary.current().sequence();
        while read_root(&bucket, SUPPORTED_LEVEL).await.unwrap().is_none_or(|it| it.0.sequence() < last()) {
            primary.commit(Change::EnsureDatabase { name: format!("db{}", last()) }).await.unwrap();
            sleep(Duration::from_secs(5)).await;
        }
        primary.env.cancel();
        let (key, entry) = (entry_key(last()), primary.held_entry(last()).unwrap());
        if is_lost {
            bucket.delete(&key).await.unwrap();
        }
        let (env, config) = (&cluster.env, cluster.config.clone());
        let (me, lead) = (Log::new_mirror_incarnation(env), Box::new(|_| Box::pin(async { Ok(()) }) as _));
        let mirror = Log::open_mirror(env, bucket.clone(), config, me, lead).await.unwrap();
        assert_eq!(mirror.held_entry(last()).is_none(), is_lost);
        sleep(Duration::from_secs(60)).await;
        bucket.put(&key, entry.object.clone()).await.unwrap();
        sleep(Duration::from_secs(10)).await;
        assert_eq!((mirror.held_entry(last()), mirror.halt()), (Some(entry), None));
    }
}
