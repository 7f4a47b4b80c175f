//! How a node finds the other site's peer port from a URL.

use std::sync::Arc;
use std::time::Duration;

use reqwest::Method;
use windlass_server::api::sites::ContactView;
use windlass_standby::{Contact, Discover};

use crate::serve::identity;
use crate::upgrade::access::Access;

const PATIENCE: Duration = Duration::from_secs(2);

/// For a flag.
pub fn url(text: &str) -> Result<String, &'static str> {
    let is_url = ["http://", "https://"].iter().any(|scheme| text.starts_with(scheme));
    is_url.then(|| text.trim_end_matches('/').into()).ok_or("it must start with http:// or https://")
}

pub fn over_http(access: Access) -> Discover {
    let ask = async |access: Access| {
        let client = access.client()?;
        let response =
            client.send(client.without_token(Method::GET, "/api/standby/contact").timeout(PATIENCE)).await?;
        let ContactView { cluster_id, peer_address } = response.json().await?;
        anyhow::Ok(Contact { cluster: identity::parse(&cluster_id)?, peer_address })
    };
    Discover(Arc::new(move |url| {
        let asked = ask(Access { url, ..access.clone() });
        Box::pin(async { asked.await.map_err(|error| format!("{error:#}")) })
    }))
}
