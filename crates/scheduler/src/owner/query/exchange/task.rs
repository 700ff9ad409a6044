//! One task: how far it has got, and which outputs count for it.
//!
//! A task's output is available as a whole, or as all of its pieces. Some of the pieces are worth nothing to a reader, but
//! are kept, so that a second loss costs only the pieces that it takes.

use holdfast_protocol::{Output, Piece};

use super::Winner;
use crate::owner::fleet::Fleet;

/// How far a whole task has got, or one piece of it.
///
/// ```text
/// Fresh ── Launched ── Won ── Published
///                      │ │
///                      Lost
/// ```
#[derive(Debug, Default)]
#[expect(clippy::large_enum_variant, reason = "every task is won in the end, so a box would save nothing")]
enum Status {
    #[default]
    Fresh,
    /// It has had an attempt, and no winner yet.
    Launched,
    Won(Winner),
    /// It has had a winner, which was lost, released, rolled back or replaced by pieces. A rebuild must match the digest, if
    /// there is one.
    Lost {
        digest: Option<u64>,
    },
    /// Its pages have their numbers, so it never runs again.
    Published,
}

impl Status {
    fn winner(&self) -> Option<&Winner> {
        if let Self::Won(winner) = self { Some(winner) } else { None }
    }

    fn into_winner(self) -> Option<Winner> {
        if let Self::Won(winner) = self { Some(winner) } else { None }
    }

    fn digest(&self) -> Option<u64> {
        match self {
            Self::Won(winner) => winner.output.digest,
            Self::Lost { digest } => *digest,
            Self::Fresh | Self::Launched | Self::Published => None,
        }
    }

    fn lose(&mut self) -> Option<Winner> {
        let digest = self.winner()?.output.digest;
        std::mem::replace(self, Self::Lost { digest }).into_winner()
    }
}

#[derive(Debug, Default)]
pub struct TaskState {
    whole: Status,
    /// Empty until the task is cut.
    pieces: Vec<Status>,
}

impl TaskState {
    /// The winner of the whole task.
    pub fn winner(&self) -> Option<&Winner> {
        self.whole.winner()
    }

    /// The winners of the whole task and of its pieces.
    pub fn winners(&self) -> impl Iterator<Item = &Winner> {
        self.winner().into_iter().chain(self.pieces.iter().filter_map(Status::winner))
    }

    /// The winners of its pieces in order, if it is cut and they all have one.
    pub fn all_pieces(&self) -> Option<Vec<&Winner>> {
        self.is_cut().then(|| self.pieces.iter().map(Status::winner).collect())?
    }

    pub fn is_cut(&self) -> bool {
        !self.pieces.is_empty()
    }

    pub fn was_launched(&self) -> bool {
        !matches!(self.whole, Status::Fresh)
    }

    /// Whether it has ever had all of its output, and so counts towards its stage's sizes.
    pub fn has_finished(&self) -> bool {
        !matches!(self.whole, Status::Fresh | Status::Launched)
    }

    pub fn is_published(&self) -> bool {
        matches!(self.whole, Status::Published)
    }

    pub fn is_saved(&self) -> bool {
        self.is_covered_by(Winner::is_saved)
    }

    pub fn is_available(&self, fleet: &Fleet) -> bool {
        self.is_covered_by(|winner| winner.is_available(fleet))
    }

    /// Whether the winners that are `good` make up all of its output.
    fn is_covered_by(&self, good: impl Fn(&Winner) -> bool) -> bool {
        let is_good = |status: &Status| status.winner().is_some_and(&good);
        self.is_published() || is_good(&self.whole) || (self.is_cut() && self.pieces.iter().all(is_good))
    }

    /// Whether an output of this piece, or of the whole task, would be of any use.
    pub fn lacks(&self, piece: Piece, fleet: &Fleet) -> bool {
        let winner = self.status(piece).and_then(Status::winner);
        !self.is_available(fleet) && !winner.is_some_and(|winner| winner.is_available(fleet))
    }

    /// The digest that a further output of this piece, or of the whole task, must have. That of the last piece is what
    /// the others leave of the whole's, so pieces are checked before any reader is told of them.
    pub fn digest(&self, piece: Piece) -> Option<u64> {
        self.status(piece)?.digest().or_else(|| {
            let mut others = (0..).zip(&self.pieces).filter(|(other, _)| Some(*other) != piece);
            others.try_fold(self.whole.digest()?, |rest, (_, other)| Some(rest.wrapping_sub(other.digest()?)))
        })
    }

    fn status(&self, piece: Piece) -> Option<&Status> {
        piece.map_or(Some(&self.whole), |piece| self.pieces.get(piece as usize))
    }

    fn statuses_mut(&mut self) -> impl Iterator<Item = &mut Status> {
        std::iter::once(&mut self.whole).chain(&mut self.pieces)
    }

    pub(super) fn winners_mut(&mut self) -> impl Iterator<Item = &mut Winner> {
        self.statuses_mut().filter_map(|status| if let Status::Won(winner) = status { Some(winner) } else { None })
    }

    pub(super) fn launch(&mut self) {
        if !self.was_launched() {
            self.whole = Status::Launched;
        }
    }

    pub(super) fn publish(&mut self) {
        self.whole = Status::Published;
    }

    /// From here on it is launched in pieces.
    pub(super) fn cut(&mut self, pieces: u32) {
        self.launch();
        self.pieces.resize_with(pieces as usize, Status::default);
    }

    /// Returns the winners that this one replaces. If the task has now finished for the first time, `count` is called with
    /// the outputs that make it up.
    pub(super) fn win(&mut self, winner: Winner, count: impl FnOnce(&[&Output])) -> Vec<Winner> {
        assert!(!self.is_published(), "{} would replace published pages", winner.id());
        let (piece, had_finished) = (winner.output.piece, self.has_finished());
        let status = piece.map_or(&mut self.whole, |piece| &mut self.pieces[piece as usize]);
        let mut replaced = Vec::from_iter(std::mem::replace(status, Status::Won(winner)).into_winner());
        let all = if piece.is_some() { self.all_pieces() } else { self.winner().map(|whole| vec![whole]) };
        let Some(all) = all else { return replaced };
        if !had_finished {
            count(&Vec::from_iter(all.iter().map(|winner| &winner.output)));
        }
        if piece.is_some() {
            let digest = all.iter().try_fold(0u64, |sum, winner| Some(sum.wrapping_add(winner.output.digest?)));
            replaced.extend(std::mem::replace(&mut self.whole, Status::Lost { digest }).into_winner());
        }
        // They are large, and were only kept to be counted.
        self.winners_mut().for_each(|it| {
            (it.output.partition_bytes, it.output.operators, it.output.optimizations) = Default::default()
        });
        replaced
    }

    /// Drops the winners that `pick` chooses, and returns them.
    pub(super) fn lose(&mut self, pick: impl Fn(&Winner) -> bool) -> Vec<Winner> {
        self.statuses_mut().filter(|status| status.winner().is_some_and(&pick)).filter_map(Status::lose).collect()
    }

    /// Drops all winners. The next output belongs to another history, and may differ.
    pub(super) fn roll_back(&mut self) -> Vec<Winner> {
        let winners = self.lose(|_| true);
        for status in self.statuses_mut() {
            if let Status::Lost { digest } = status {
                *digest = None;
            }
        }
        winners
    }
}
