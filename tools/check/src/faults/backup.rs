//! A backup taken under load must be the cluster as it was at some moment after the backup began.

use anyhow::Result;
use windlass_harness::{Cluster, Role};
use windlass_load::client::Nodes;
use windlass_load::local::ClusterArgs;

use super::Driver;

impl Driver {
    /// Restores a backup into a second cluster and reads every table there. It is no fault: no request may fail.
    pub(super) async fn backup_and_restore(&self) -> Result<()> {
        let (workload, folder) = (&self.workload, self.rig.cluster.dir().join("backup"));
        workload.history.note("back up, and restore beside the cluster");
        let (began, tables) = (workload.history.now(), workload.tables());
        let (original, path) = (self.rig.cluster.process(&self.rig.nodes[0])?, folder.display().to_string());
        self.rig.bucket_command(&original, &["backup", &path]).await?;

        // A cluster of its own secrets, emptied again.
        let args = ClusterArgs { nodes: 1, store_nodes: 1, dir: None, port: None, ..self.rig.args.clone() };
        let copy = Cluster::start(args.options().await?.0).await?;
        let [node, store] = [Role::Node, Role::Store].map(|role| copy.names(role).remove(0));
        copy.stop().await?;
        copy.wipe(&node)?;
        copy.wipe(&store)?;
        copy.launch(&store).await?;
        self.rig.bucket_command(&copy.process(&node)?, &["restore", &path]).await?;
        copy.launch(&node).await?;

        let nodes = Nodes::new(copy.urls(), copy.token());
        for table in tables {
            workload.read_restored(&nodes, table, began).await?;
        }
        Ok(std::fs::remove_dir_all(folder)?)
    }
}
