//! Keeps a request that is still on its way from undoing a newer statement.
//!
//! A request without a condition may arrive after its statement has ended with `COMMIT_UNKNOWN`. Nothing can stop it, but
//! it does harm only in some states of the catalog. So for [`LONGEST_DELAY`] no statement may bring such a state about:
//!
//! | the request | what it could do | so these are refused |
//! |---|---|---|
//! | Rename `t` to `u` | Move the next `t` | Whatever would leave another relation at `t` while `u` is free |
//! | Create a schema | Bring it back | Dropping it |
//! | Drop a schema | Drop the next of its name | Creating it; in a catalog of folders, also giving a name in it |
//! | Change a view, in a catalog of folders | Undo the next change | Changing it |
//! | Comment on a whole view | Undo the next comment | Giving it another |
//! | Replace a view | Undo the next comment on it | That comment, unless the request can be fenced first |
//!
//! Everything else runs, and so does the same rename or statement on a schema again.

use std::time::Duration;

use holdfast_protocol::QueryError;

use crate::committer::Committer;
use crate::{Answer, Call, Change, Kind, Place, Problem, Relation, Request, Result, Statement};

/// How long after the end of its statement an unanswered request is still expected.
pub const LONGEST_DELAY: Duration = Duration::from_secs(600);

/// An earlier statement that has ended with `COMMIT_UNKNOWN` while its request was unanswered.
#[derive(Clone, Debug)]
pub struct Outstanding {
    pub statement: Statement,
    /// What is left of [`LONGEST_DELAY`].
    pub expected_for: Duration,
    /// What its request could undo: the present statement, or a later one of the same query.
    pub threatens: Statement,
}

/// What an outstanding request means for the present statement.
enum Risk {
    None,
    /// It has taken effect, or no longer can.
    IsOver,
    MayUndo,
}

impl Statement {
    /// The name that it gives to a relation.
    fn gives(&self) -> Option<(Kind, &Place)> {
        match &self.change {
            Change::Create(kind) => Some((*kind, &self.home)),
            Change::Rename { kind, to, .. } => Some((*kind, to)),
            _ => None,
        }
    }

    fn frees(&self, place: &Place) -> bool {
        matches!(self.change, Change::Drop { .. } | Change::Rename { .. }) && self.home == *place
    }

    /// The UUID of the view that it changes.
    pub(crate) fn view(&self) -> Option<&str> {
        match &self.change {
            Change::ReplaceView { uuid, .. } | Change::CommentOnView { uuid, .. } => Some(uuid),
            _ => None,
        }
    }

    /// The first of a query's statements that this one's request could undo, in some state of the catalog.
    pub fn first_threatened<'a>(&self, steps: &'a [Self], is_catalog_of_folders: bool) -> Option<&'a Self> {
        let is_threatened = |step: &&Self| step.is_threatened_by(self, is_catalog_of_folders);
        // Once its source has been dropped, a rename has nothing to move.
        let disarms = |step: &Self| matches!(self.change, Change::Rename { .. }) && step.frees(&self.home);
        steps.iter().find(|step| is_threatened(step) || disarms(step)).filter(is_threatened)
    }

    fn is_threatened_by(&self, earlier: &Self, is_catalog_of_folders: bool) -> bool {
        let given = self.gives().map(|(_, place)| place);
        match (&earlier.change, &self.change) {
            (Change::Rename { to, .. }, _) => given == Some(&earlier.home) || self.frees(to),
            (Change::CreateSchema, Change::DropSchema) | (Change::DropSchema, Change::CreateSchema) => {
                earlier.home == self.home
            }
            (Change::DropSchema, _) => {
                is_catalog_of_folders && given.is_some_and(|it| it.namespace == earlier.home.namespace)
            }
            _ if self.view().is_none() || self.view() != earlier.view() => false,
            _ if is_catalog_of_folders => true,
            (Change::ReplaceView { .. }, Change::CommentOnView { .. }) => true,
            (
                Change::CommentOnView { comment: theirs, .. },
                Change::CommentOnView { comment, .. } | Change::ReplaceView { comment: Some(comment), .. },
            ) => theirs != comment,
            _ => false,
        }
    }
}

impl Committer<'_> {
    /// The refusal of a statement that an outstanding request could undo.
    pub(crate) async fn threat(&self) -> Result<Option<QueryError>> {
        for Outstanding { statement, expected_for, threatens } in &self.given.outstanding {
            match self.risk(statement, threatens).await? {
                Risk::None => {}
                Risk::IsOver => drop(self.port.call(Call::ForgetOutstanding(statement.token.clone())).await?),
                Risk::MayUndo => {
                    let why = format!(
                        "an earlier statement on this name ended with COMMIT_UNKNOWN, and its request may yet arrive and \
                         undo this one; try again in {} s",
                        expected_for.as_secs() + 1
                    );
                    return Ok(Some(self.error(Problem::Unavailable(&why))));
                }
            }
        }
        Ok(None)
    }

    async fn risk(&self, earlier: &Statement, own: &Statement) -> Result<Risk> {
        match &earlier.change {
            Change::Rename { kind, to, .. } => self.risk_of_rename(earlier, own, *kind, to).await,
            Change::ReplaceView { uuid, .. } => {
                let view = self.load_if_meant(Kind::View, &own.home, uuid).await?;
                let fence = Call::Send(Request::FenceView(own.home.clone()), None);
                let is_fenced = view.is_some_and(|it| !it.is_folder)
                    && matches!(self.port.answer(fence).await, Ok(Answer::Accepted));
                Ok(if is_fenced { Risk::IsOver } else { Risk::MayUndo })
            }
            Change::CreateSchema => {
                let creator = self.namespace(&earlier.home.namespace).await?.and_then(|it| it.creator);
                Ok(if creator.as_ref() == Some(&earlier.token) { Risk::IsOver } else { Risk::MayUndo })
            }
            _ => Ok(Risk::MayUndo),
        }
    }

    /// Works out whether the rename would succeed once `own` is made, and move something that it did not mean.
    async fn risk_of_rename(&self, earlier: &Statement, own: &Statement, kind: Kind, to: &Place) -> Result<Risk> {
        let is_as_signed = |it: &Relation| it.signature.as_ref().is_some_and(|it| it.ends_with(&earlier.token));
        if self.load(kind, to).await?.is_some_and(|it| is_as_signed(&it)) {
            return Ok(Risk::IsOver);
        }
        let from = &earlier.home;
        let has_other_source =
            own.gives() == Some((kind, from)) || self.load(kind, from).await?.is_some_and(|it| !is_as_signed(&it));
        let has_free_destination = own.frees(to) || self.kind_at(to).await?.is_none();
        Ok(if has_other_source && has_free_destination { Risk::MayUndo } else { Risk::None })
    }
}
