//! Finding a table by its UUID, after it has lost its name.
//!
//! The protocol cannot show all tables at one moment, so a table that others keep renaming can evade any search. To find
//! none therefore proves nothing.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use holdfast_commit::{Place, is_private};
use holdfast_protocol::ErrorCode;
use holdfast_tables::error::Result;
use itertools::Itertools;

use super::place::Found;
use super::{LEVEL_SEPARATOR, RestCatalog};
use crate::write::{Base, Intent, Kind, Operation, will_pass};

const NAMESPACES_AT_ONCE: usize = 4;
const LOADS_AT_ONCE: usize = 8;
/// The most passes over the whole catalog.
const MOST_PASSES: usize = 4;

#[derive(Clone, Copy)]
pub struct Sought<'a> {
    pub uuid: &'a str,
    /// A table with this intent's receipt ends the search.
    pub intent: &'a Intent,
    /// Whether a table that cannot be loaded just now is passed over.
    pub is_last_try: bool,
}

/// What one pass has seen.
#[derive(Default)]
struct Pass {
    /// The UUID of each name that was listed, if it could be loaded.
    uuids: BTreeMap<Place, Option<String>>,
    /// The tables that have the UUID which is sought.
    matches: Vec<(Place, Found)>,
}

impl Pass {
    fn take_receipt(&mut self, intent: &Intent) -> Option<(Place, Found)> {
        // A new table has its receipt under its private names too, but is made only once it has a public one.
        let is_new = matches!(&intent.operation, Operation::Write(write) if matches!(write.base, Base::New(_)));
        let counts =
            |(place, found): &(Place, Found)| found.has_receipt_of(intent) && !(is_new && is_private(&place.name));
        self.matches.iter().position(counts).map(|index| self.matches.swap_remove(index))
    }

    /// Whether one table was seen under two names. It may be registered twice, or have swapped names during the pass.
    fn has_double(&self) -> bool {
        !self.uuids.values().flatten().all_unique()
    }
}

impl RestCatalog {
    /// Looks for a table beside `near`, and then in the whole catalog. A table that is registered a second time keeps
    /// its UUID, so one without the receipt counts only if two passes in a row have seen it alone.
    pub(super) async fn search(&self, sought: Sought<'_>, near: &Place) -> Result<Option<(Place, Found)>> {
        if let Some(found) = self.search_in(sought, &near.namespace).await?.take_receipt(sought.intent) {
            return Ok(Some(found));
        }
        let mut last = None::<Pass>;
        for _ in 0..MOST_PASSES {
            let namespaces = self.readable_namespaces(near).await?;
            let searches = Vec::from_iter(namespaces.iter().map(|namespace| self.search_in(sought, namespace)));
            let (mut searches, mut pass) =
                (stream::iter(searches).buffer_unordered(NAMESPACES_AT_ONCE), Pass::default());
            while let Some(mut part) = searches.try_next().await? {
                if let Some(found) = part.take_receipt(sought.intent) {
                    return Ok(Some(found));
                }
                pass.uuids.extend(part.uuids);
                pass.matches.extend(part.matches);
            }
            match last {
                Some(last) if last.matches.len() == 1 && pass.matches.len() == 1 => return Ok(pass.matches.pop()),
                Some(last) if last.uuids == pass.uuids && !pass.has_double() => break,
                _ => last = Some(pass),
            }
        }
        Ok(None)
    }

    /// If they may not be listed, only that of `near`.
    async fn readable_namespaces(&self, near: &Place) -> Result<Vec<String>> {
        match self.namespaces(true).await {
            Err(error) if error.code == ErrorCode::PermissionDenied => Ok(vec![near.namespace.clone()]),
            all => Ok(all?.iter().map(|levels| levels.join(LEVEL_SEPARATOR)).collect()),
        }
    }

    async fn readable_tables(&self, namespace: &str) -> Result<Vec<Place>> {
        match self.places_in(Kind::Table, namespace).await {
            Err(error) if error.code == ErrorCode::PermissionDenied => Ok(Vec::new()),
            places => places,
        }
    }

    /// Loads each table of a namespace. What we may not read is passed over.
    async fn search_in(&self, sought: Sought<'_>, namespace: &str) -> Result<Pass> {
        let places = self.readable_tables(namespace).await?;
        let loads = places.into_iter().map(|place| async move { (self.load_at(Kind::Table, &place).await, place) });
        let (mut loads, mut pass) =
            (stream::iter(Vec::from_iter(loads)).buffer_unordered(LOADS_AT_ONCE), Pass::default());
        while let Some((loaded, place)) = loads.next().await {
            let found = match loaded {
                Err(error) if will_pass(&error) && !sought.is_last_try => return Err(error),
                loaded => loaded.ok().flatten(),
            };
            pass.uuids.insert(place.clone(), found.as_ref().map(|it| it.uuid.clone()));
            pass.matches.extend(found.filter(|it| it.uuid.eq_ignore_ascii_case(sought.uuid)).map(|it| (place, it)));
        }
        Ok(pass)
    }
}
