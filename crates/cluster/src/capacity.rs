//! Keeping the number of databases to what the smallest worker can hold, which the catalog does not know.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use windlass_base::HashMap;
use windlass_catalog::Member;
use windlass_catalog::records::WORKER_MEANS;
use windlass_log::Log;

use crate::{Membership, survey};

/// The smallest node holds twice as many databases as this, so until then nobody is asked.
const FEW_DATABASES: usize = 2000;
const ASK_AGAIN: Duration = Duration::from_secs(1);

/// While this node coordinates, asks each worker once.
pub(crate) async fn keep_to_smallest(node: Arc<Membership>, log: Log) {
    let (mut catalogs, mut known) = (log.subscribe_topology(), HashMap::default());
    loop {
        let catalog = log.current();
        let mut lacks_some = false;
        if catalog.coordinator() == Some(log.incarnation())
            && catalog.level() >= WORKER_MEANS.level()
            && catalog.databases().len() > FEW_DATABASES
        {
            let unknown = catalog.workers().filter(|it| !known.contains_key(&it.incarnation));
            let ask = async |member: &Arc<Member>| {
                Some((member.incarnation, survey::capacity(&*node.network, member).await?))
            };
            let answers = join_all(unknown.map(ask).collect::<Vec<_>>()).await;
            lacks_some = answers.contains(&None);
            known.extend(answers.into_iter().flatten());
            known.retain(|member, _| catalog.member(*member).is_some());
            log.note_smallest_worker(known.values().copied().min().unwrap_or(usize::MAX));
        }
        if lacks_some {
            sleep(ASK_AGAIN).await;
        } else if catalogs.changed().await.is_err() {
            return;
        }
    }
}
