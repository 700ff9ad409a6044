//! Divides service between a favoured party and one that only has a guaranteed part.

#[derive(Clone, Copy, Debug)]
pub(crate) struct Split {
    guaranteed_part: f64,
    /// How far either party can get ahead. A party that has been absent finds this much waiting for it, and no more.
    credit: f64,
    /// To the party with the guarantee.
    owed: f64,
}

impl Split {
    pub fn new(guaranteed_part: f64, credit: f64) -> Self {
        Self { guaranteed_part, credit: credit * guaranteed_part, owed: 0.0 }
    }

    pub fn is_owed(&self) -> bool {
        self.owed > 0.0
    }

    pub fn forgive(&mut self) {
        self.owed = self.owed.max(0.0);
    }

    pub fn charge(&mut self, to_guarantee: bool, cost: f64) {
        let change = cost * (self.guaranteed_part - f64::from(to_guarantee));
        self.owed = (self.owed + change).clamp(-self.credit, self.credit);
    }
}
