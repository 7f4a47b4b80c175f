//! Statements that change something, which clients send as queries or as updates.

use std::sync::Arc;

use arrow_flight::PutResult;
use arrow_flight::sql::DoPutUpdateResult;
use prost::Message;
use tonic::Status;
use windlass_sql::{Request, is_change};
use windlass_statements::{Done, Host, Statements};

use crate::{Flight, Loader, status};

/// What runs them, and for whom.
pub struct Changes {
    pub statements: Statements,
    pub host: Arc<dyn Host>,
    pub loader: Arc<dyn Loader>,
}

impl Flight {
    pub(crate) fn changes(&self) -> Result<&Changes, Status> {
        self.changes.as_ref().ok_or_else(|| Status::invalid_argument("this service only reads"))
    }

    pub(crate) async fn execute(&self, request: Request) -> Result<Done, Status> {
        let Changes { statements, host, .. } = self.changes()?;
        Box::pin(statements.execute(host.clone(), request)).await.map_err(status)
    }

    pub(crate) async fn update(&self, request: Request) -> Result<PutResult, Status> {
        if !is_change(&request.sql) {
            return Err(Status::invalid_argument("this statement is not an update: send it as a query"));
        }
        let result = DoPutUpdateResult { record_count: self.execute(request).await?.rows as i64 };
        Ok(PutResult { app_metadata: result.encode_to_vec().into() })
    }
}
