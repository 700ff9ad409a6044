//! Compares the members' logs after all of them have stopped, which finds an old disk however little it lacks.
//!
//! A confirmed write was on most disks, so one that is not old still has it, and so has the log that ends latest. The
//! majority whose logs end latest starts first. Those among them that lag are too few to elect a leader by themselves.
//!
//! It needs every member's log. So it is given up after a time, or if a member runs that has not shown its log.
//!
//! A note may be left from an earlier start, and its log have grown since. So a check writes its note anew at each look,
//! and a peer's counts only once it has been seen to change, or the peer runs.

use std::cmp::Reverse;
use std::time::Instant;

use object_store::ObjectStoreExt;
use object_store::path::Path;

use super::super::data_dir::{self, LogEnd};
use super::{DiskCheck, NOTES, is_listening, within_time};
use crate::LedgerError;

impl DiskCheck {
    /// What this member has to wait for. `None` leaves the verdict to the `latest` sequence number.
    pub(super) async fn obstacle_in_comparison(&mut self, latest: u64) -> Result<Option<String>, LedgerError> {
        let Some(own) = self.show_log(latest).await?.filter(|_| !self.has_waited_for_all()) else { return Ok(None) };
        let (mut ends, mut missing) = (vec![(Reverse(own), self.member)], Vec::new());
        for peer in Vec::from_iter(self.peers()) {
            // In this order, since a peer leaves its note before it starts.
            let is_running = is_listening(&self.addresses()[peer]).await;
            let note = within_time(self.read_object(&self.note_of_log(peer, latest))).await?;
            let note = note.filter(|text| is_running || self.first_notes.entry(peer).or_insert(text.clone()) != text);
            match note.and_then(|text| LogEnd::parse(text.split(|byte| *byte == b'\n').next()?)) {
                Some(end) => ends.push((Reverse(end), peer)),
                None if is_running => return Ok(None),
                None => missing.push(self.addresses()[peer].clone()),
            }
        }
        let longest = self.wait_for_all.as_secs();
        if !missing.is_empty() {
            return Ok(Some(format!(
                "for up to {longest} s, to compare its log with that of {}",
                missing.join(" and ")
            )));
        }
        ends.sort();
        let is_among_first = ends[..=ends.len() / 2].iter().any(|(_, member)| *member == self.member);
        let is_behind = !is_among_first && ends[0].0 != Reverse(own);
        Ok(is_behind.then(|| format!("for up to {longest} s, as most members have longer logs and must start first")))
    }

    /// Removes the note of a member that starts without the comparison, so that the others need not wait either.
    pub(super) async fn withdraw_from_comparison(&mut self) {
        if let Some((note, _)) = self.shown.as_ref().filter(|_| self.has_waited_for_all()) {
            let _ = within_time(self.store.delete(note)).await;
        }
    }

    fn has_waited_for_all(&self) -> bool {
        self.first_shown.is_some_and(|at| at.elapsed() >= self.wait_for_all)
    }

    /// Leaves a note of where this member's log ends. `None` if it has no log, or the store takes no note.
    async fn show_log(&mut self, latest: u64) -> Result<Option<LogEnd>, LedgerError> {
        let note = self.note_of_log(self.member, latest);
        let shown = self.shown.as_ref().filter(|(shown, _)| *shown == note).map(|(_, end)| *end);
        let end = if shown.is_some() { shown } else { self.read_disk(data_dir::end_of_log).await? };
        let Some(end) = end else { return Ok(None) };
        let text = format!("{end}\n{:x}", rand::random::<u64>());
        let is_shown = within_time(self.store.put(&note, text.into())).await.is_ok();
        if shown.is_none() {
            self.first_notes.clear();
            self.shown = is_shown.then_some((note, end));
            self.first_shown = self.first_shown.or(is_shown.then(Instant::now));
        }
        Ok(self.shown.as_ref().map(|(_, end)| *end))
    }

    fn note_of_log(&self, member: usize, number: u64) -> Path {
        format!("{NOTES}/{number}.log.{}", self.addresses()[member]).into()
    }
}
