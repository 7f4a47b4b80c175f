//! How a node reaches itself and the others at their URLs, as their clients do.

use std::path::PathBuf;

use reqwest::Certificate;

use crate::client::Client;

#[derive(Clone)]
pub struct Access {
    pub url: String,
    pub token: String,
    /// PEM certificates to trust beside the system's.
    pub trusted: Vec<PathBuf>,
}

impl Access {
    pub fn client(&self) -> anyhow::Result<Client> {
        let mut roots = Vec::new();
        for path in &self.trusted {
            roots.extend(Certificate::from_pem_bundle(&std::fs::read(path)?)?);
        }
        let settings = move || reqwest::Client::builder().no_proxy().tls_certs_merge(roots.clone());
        Client::new(settings, &self.url, &self.token)
    }
}
