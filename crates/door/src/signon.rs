//! Letting in the bearer of an issuer's token. The catalog knows only the groups that it names.

use windlass_catalog::{Terms, Token};
use windlass_signon::{Issuer, Refusal};
use windlass_sql::Permit;

use crate::tokens::readings;
use crate::{Caller, Confirm, Door, Error, Result, StatusCode, note, token_time};

/// An issuer's clock may be this many nanoseconds ahead, and its new tokens still work.
const CLOCK_ALLOWANCE: i64 = 60_000_000_000;

impl Door {
    /// The issuer and the token, if there is an issuer and `presented` has the form of its tokens.
    pub(crate) fn signed<'a>(&self, presented: &'a [u8]) -> Option<(&Issuer, &'a [u8])> {
        let (issuer, token) = (self.issuer.as_deref()?, readings(presented).last()?);
        (token.iter().filter(|&&it| it == b'.').count() == 2).then_some((issuer, token))
    }

    pub(crate) async fn sign_on(&self, issuer: &Issuer, token: &[u8], confirm: Confirm) -> Result<Caller> {
        let refuse = |why: &str| {
            self.traffic.refused_tokens.inc();
            Error::new(StatusCode::UNAUTHORIZED, format!("the token is not valid for this cluster: {why}"))
        };
        let person = issuer.check(token).await.map_err(|refusal| match refusal {
            Refusal::Invalid(why) => refuse(why),
            Refusal::IssuerIsAway => {
                Error::unavailable("the token's key may be a new one, and its issuer does not answer")
            }
        })?;
        note(|entry| entry.who = person.name.clone());
        let session =
            if confirm == Confirm::ForChange { self.open_session().await } else { self.session().await };
        let now = token_time(&*session?).await;
        if person.expires_at <= now {
            return Err(refuse("it has expired"));
        } else if person.not_before > now.saturating_add(CLOCK_ALLOWANCE) {
            return Err(refuse("its time has not begun"));
        }
        // Its groups' grants are as fresh as a scoped token's.
        if confirm != Confirm::WhenReading {
            self.fresh().await?;
        }
        let terms = Terms { expires_at: Some(person.expires_at), ..Terms::default() };
        let token =
            Token { name: person.name.clone(), hash: person.id, grants: Vec::new(), created_at: 0, terms };
        Ok(Caller::Scoped(Permit::of_member(token, person.groups.clone(), person.is_withdrawn.clone())))
    }
}
