//! Usage is counted by the IDs of databases, which mean something only in the catalog that gave them out.

use std::time::Duration;

use windlass_base::Env;
use windlass_node::Node;
use windlass_sql::Engine;

/// Well under the time that a site takes to copy its catalog anew.
const LOOK_EVERY: Duration = Duration::from_millis(500);

/// Forgets all figures whenever the node begins to serve as a standby, unless a switch has left it its catalog.
pub(crate) async fn forget_with_catalog(env: Env, node: Node, engine: Engine) {
    while let Ok(session) = node.joined().await {
        let has_switched = session.log.current().promotions().last().is_some_and(|it| it.from.is_some());
        if session.log.is_mirror() && !has_switched {
            engine.usage().forget();
        }
        let incarnation = session.incarnation;
        drop(session);
        while node.session().is_some_and(|it| it.incarnation == incarnation) {
            env.doze(LOOK_EVERY).await;
        }
    }
}
