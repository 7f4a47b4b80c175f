//! Counting one write for its token, for its database and in the access log. That is done on drop, since a write whose client
//! has gone may be saved all the same.

use windlass_sql::WriteUsage;

use super::Refused;
use super::tab::Tab;
use crate::access::WritePermit;
use crate::access_log::{Way, Written};
use crate::{Caller, Door, Meter, Outcome, Result, StatusCode};

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Ending {
    Saved,
    /// It has had an answer that is final.
    Refused,
    /// Nothing was saved, and it is to be sent again.
    Unsaved,
    InDoubt,
}

pub(super) struct Record<'a> {
    door: &'a Door,
    caller: &'a Caller,
    database: &'a str,
    permit: &'a WritePermit<'a>,
    pub tab: Tab<'a>,
    /// Its bytes are set once its lines are on their way.
    pub usage: WriteUsage,
    /// `None` for rows of a statement, which has its own line.
    pub way: Option<Way>,
    pub meter: Option<&'a Meter>,
    ending: Option<Ending>,
}

impl<'a> Record<'a> {
    pub fn open(door: &'a Door, caller: &'a Caller, database: &'a str, permit: &'a WritePermit<'a>) -> Self {
        let (tab, (usage, way, meter, ending)) = (Tab::open(door, caller), Default::default());
        Self { door, caller, database, permit, tab, usage, way, meter, ending }
    }

    pub fn close(mut self, saved: &Result<Option<Refused>>) {
        self.ending = Some(match saved.as_ref().map_err(|it| it.status) {
            Ok(None) => Ending::Saved,
            Err(StatusCode::SERVICE_UNAVAILABLE) => Ending::Unsaved,
            Err(StatusCode::GATEWAY_TIMEOUT) => Ending::InDoubt,
            _ => Ending::Refused,
        });
    }
}

impl Drop for Record<'_> {
    fn drop(&mut self) {
        let (door, caller, database, bytes) = (self.door, self.caller, self.database, self.usage.bytes);
        let ending = self.ending.unwrap_or(if bytes > 0 { Ending::InDoubt } else { Ending::Unsaved });
        let points = self.tab.close(bytes, ending);
        if let Some(way) = self.way {
            let outcome = match ending {
                Ending::Saved => Outcome::Ok,
                Ending::InDoubt => Outcome::Unknown,
                Ending::Refused | Ending::Unsaved => Outcome::Failed,
            };
            door.log.wrote(Written { who: caller.name(), way, database, points, bytes, outcome });
        }
        // The name may be another tenant's by now.
        if !self.permit.was_refused()
            && let Some(catalog) = door.node.session().map(|session| session.log.current())
            && let Some(written) = catalog.database_meant(database)
            && caller.rights(&catalog).is_ok_and(|rights| rights.check_write(database).is_ok())
        {
            let (cpu, refused) = (self.meter.map(Meter::total).unwrap_or_default(), ending != Ending::Saved);
            door.engine
                .usage()
                .wrote(written, WriteUsage { cpu, refused, ..std::mem::take(&mut self.usage) });
        }
    }
}
