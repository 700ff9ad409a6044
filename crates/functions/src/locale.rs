//! A client's locale. Functions know only American English, so a call is refused if Trino might answer it otherwise.

use datafusion::common::Result;
use holdfast_protocol::ErrorCode;

use crate::error::{error, quoted};
use crate::{Typed, ops};

/// Somewhere these are written with other digits than ASCII's, by the data of Java 25.
#[rustfmt::skip]
const WITH_OTHER_DIGITS: [&str; 24] = [
    "ar", "as", "bgc", "bho", "bn", "ckb", "dz", "fa", "ks", "lrc", "mni", "mr", "my", "mzn", "ne", "nqo", "pa", "ps",
    "raj", "sa", "sat", "sd", "ur", "uz",
];
const WITH_OTHER_CAPITALS: [&str; 3] = ["az", "lt", "tr"];
/// Some of those that write `1,234.5`: languages wherever they are spoken, and then regions that speak English.
const WITH_SAME_SEPARATORS: [&str; 6] = ["he", "hi", "ja", "ko", "th", "zh"];
const ENGLISH_WITH_SAME_SEPARATORS: [&str; 9] = ["au", "ca", "gb", "hk", "ie", "in", "nz", "ph", "sg"];
/// American English, and the ways to name no language.
const AMERICAN: [&str; 8] = ["", "und", "c", "posix", "en", "en-us", "en-us-posix", "en-us-u-va-posix"];

/// A language tag such as `de-DE`. The default is American English.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Locale(pub String);

/// What a part of a pattern takes from the locale.
#[derive(Clone, Copy)]
pub(crate) enum Convention {
    Capitals,
    Digits,
    /// The decimal point and the mark between thousands, and the digits too.
    Separators,
    /// The names of days and the full names of months, on which all English agrees.
    CommonNames,
    All,
}

impl Locale {
    /// `uses` says what a pattern needs. One that is invalid needs nothing, since it fails in any locale.
    pub(crate) fn check(
        &self,
        function: &str,
        pattern: &Typed,
        uses: impl FnOnce(&str) -> Result<Vec<Convention>>,
    ) -> Result<()> {
        if self.shares(Convention::All) {
            return Ok(());
        }
        let which = match ops::fold(pattern.clone()).as_literal().map(|pattern| pattern.try_as_str().flatten()) {
            None => "a format that is not constant".to_owned(),
            Some(Some(text)) if uses(text).is_ok_and(|used| !used.into_iter().all(|it| self.shares(it))) => {
                format!("the format {}", quoted(text))
            }
            Some(_) => return Ok(()),
        };
        let message = format!(
            "{function} with {which} is not supported in the client's locale, {}; set it to en-US, in the header \
             X-Trino-Language or with Java's -Duser.language=en -Duser.country=US",
            quoted(&self.0)
        );
        Err(error(ErrorCode::NotSupported, message))
    }

    /// Whether it is known to do this as American English does.
    fn shares(&self, convention: Convention) -> bool {
        let tag = self.0.to_ascii_lowercase().replace('_', "-");
        let (language, rest) = tag.split_once('-').unwrap_or((&tag, ""));
        match convention {
            _ if AMERICAN.contains(&&*tag) => true,
            // An extension may choose other digits, or another region's habits.
            _ if tag.contains("-u-") => false,
            Convention::Capitals => !WITH_OTHER_CAPITALS.contains(&language),
            Convention::Digits => !WITH_OTHER_DIGITS.contains(&language),
            Convention::Separators if language == "en" => ENGLISH_WITH_SAME_SEPARATORS.contains(&rest),
            Convention::Separators => WITH_SAME_SEPARATORS.contains(&language),
            Convention::CommonNames => language == "en" && rest.len() == 2,
            Convention::All => false,
        }
    }
}
