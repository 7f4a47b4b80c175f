//! A backup taken under load must be the cluster as it was at some moment after the backup began.

use anyhow::Result;
use tokio::time::timeout;
use windlass_harness::{Cluster, Process, Role, Signal};
use windlass_load::client::Nodes;
use windlass_load::local::ClusterArgs;

use super::Driver;
use super::bucket::WATCH;
use crate::event::Promise;

const PEER_SECRET: &str = "WINDLASS_PEER_SECRET";
/// What a node that exits on a copy must say.
const CAUSE: &str = "restored copy";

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
        copy.edit(&node, |process| _ = process.env.remove("WINDLASS_CLUSTER_ID"))?;
        copy.wipe(&store)?;
        copy.launch(&store).await?;
        self.rig.bucket_command(&copy.process(&node)?, &["restore", &path]).await?;
        self.expect_copy_to_stay_out(&copy, &node, &original).await?;
        copy.launch(&node).await?;

        let nodes = Nodes::new(copy.urls(), copy.token());
        for table in tables {
            workload.read_restored(&nodes, table, began).await?;
        }
        Ok(std::fs::remove_dir_all(folder)?)
    }

    /// Starts the copy's node with the peer secret of the live ones, as a careless rehearsal would. Under a
    /// member's name it must stay out, and under a new one it must exit and say why. No member may lose its place.
    async fn expect_copy_to_stay_out(&self, copy: &Cluster, node: &str, original: &Process) -> Result<()> {
        let own = copy.process(node)?;
        for name in [&original.name, "newcomer"] {
            copy.edit(node, |process| {
                process.env.insert(PEER_SECRET.into(), original.env[PEER_SECRET].clone());
                process.set_flag("--name", name);
            })?;
            copy.spawn(node)?;
            let kept_out = match timeout(WATCH, copy.wait_ready(node)).await {
                // An exit for any other reason would prove nothing.
                Ok(readiness) => {
                    readiness.is_err()
                        && own.log_tail().lines().last().is_some_and(|line| line.contains(CAUSE))
                }
                Err(_) => name == original.name,
            };
            if !kept_out {
                let what = format!("{name} is not clearly kept out on a restored copy. {}", own.log_tail());
                self.workload.history.broken(Promise::Bucket, what);
            }
            _ = copy.signal(node, Signal::SIGKILL);
            copy.wait_exit(node).await?;
        }
        copy.edit(node, |process| (process.argv, process.env) = (own.argv, own.env))
    }
}
