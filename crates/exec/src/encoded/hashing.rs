//! Prepares encoded keys for the partition hash, so that the texts of a dictionary are read once and not for each row.

use datafusion::arrow::array::ArrayRef;
use datafusion::common::Result;
use holdfast_columns::{Coded, PerDictionary, gather};
use holdfast_protocol::Optimization;
use holdfast_shuffle::words_of_texts;

/// The words of a larger dictionary would need a reservation.
const MOST_VALUES: usize = 1 << 17;

/// For one key column.
#[derive(Default)]
pub struct HashedTexts(PerDictionary<Option<ArrayRef>>);

impl HashedTexts {
    /// A column that hashes exactly as `key` does, if that is coded text and it pays.
    pub fn words(&mut self, key: &ArrayRef) -> Result<Option<ArrayRef>> {
        let Some(key) = Coded::of(key).filter(|key| key.values.len() <= MOST_VALUES) else { return Ok(None) };
        let words = self
            .0
            .entry_if_it_pays(&[key])
            .and_then(|it| it.get_or_insert_with(|| words_of_texts(key.values)).as_ref());
        Ok(words.filter(|_| Optimization::DictionaryHash.fires()).map(|words| gather(words, key.codes)).transpose()?)
    }
}
