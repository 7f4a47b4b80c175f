//! Making sure that no abandoned batch shows up after a scan.

use std::collections::BTreeSet;

use futures::future::join_all;
use windlass_base::{DatabaseId, StreamId};

use crate::Streams;

impl Streams {
    /// Once this returns, a batch of these databases whose client had gone by this node's last read of the catalog's
    /// tail is either in a settled slot or never saved. It waits for as long as a writer is away.
    ///
    /// The fence is a fetch of nothing with a barrier.
    pub async fn fence(&self, databases: &[DatabaseId]) {
        let catalog = self.0.log.current();
        let shards = databases.iter().filter_map(|&id| catalog.database(id)).flat_map(|it| it.shards());
        let streams: BTreeSet<_> = shards.filter_map(|shard| Some(catalog.route(shard)?.stream)).collect();
        join_all(streams.into_iter().map(|stream| self.fence_stream(stream))).await;
    }

    async fn fence_stream(&self, id: StreamId) {
        loop {
            let catalog = self.0.log.current();
            let Some(stream) = catalog.stream(id) else { return };
            if self.fetch(&catalog, stream, &[], true).await.is_ok() {
                return;
            }
        }
    }
}
