//! A database that is dropped while the primary changes stays gone at both sites, whatever rows were stranded in it.

use anyhow::{Result, ensure};
use reqwest::{Method, StatusCode};

use super::{Run, at_any};

/// No chain writes to it.
const DATABASE: u64 = 99;

impl Run {
    /// Makes it anew, unless the site has it.
    pub(super) async fn write_to_doomed(&self, site: usize) -> Result<()> {
        at_any(&self.clients.urls[site], async |url| self.clients.write(url, DATABASE, "t v=1".into()).await)
            .await
    }

    async fn status_of(&self, method: Method, url: String) -> Result<StatusCode> {
        let request = self.clients.http.request(method, url).query(&[("db", format!("d{DATABASE}"))]);
        Ok(self.clients.answer(request).await?.status())
    }

    async fn ask_to_drop(&self, url: &str) -> Result<StatusCode> {
        self.status_of(Method::DELETE, format!("{url}/api/v3/configure/database?now=true")).await
    }

    pub(super) async fn expect_drop_to_be_refused(&self, standby: usize) -> Result<()> {
        let status = at_any(&self.clients.urls[standby], async |url| self.ask_to_drop(url).await).await?;
        ensure!(status == StatusCode::SERVICE_UNAVAILABLE, "a standby has answered a drop with {status}");
        Ok(())
    }

    pub(super) async fn drop_doomed(&self, primary: usize) -> Result<()> {
        at_any(&self.clients.urls[primary], async |url| {
            let status = self.ask_to_drop(url).await?;
            // An earlier try may have done it.
            ensure!(status.is_success() || status == StatusCode::NOT_FOUND, "a drop got {status}");
            Ok(())
        })
        .await
    }

    pub(super) async fn expect_doomed_to_be_gone(&self, site: usize) -> Result<()> {
        let status = at_any(&self.clients.urls[site], async |url| {
            let status =
                self.status_of(Method::GET, format!("{url}/api/v3/query_sql?q=SELECT+v+FROM+t")).await?;
            ensure!(!status.is_server_error(), "a query of a dropped database got {status}");
            Ok(status)
        })
        .await?;
        ensure!(status == StatusCode::NOT_FOUND, "site {site} answers for a dropped database with {status}");
        Ok(())
    }
}
