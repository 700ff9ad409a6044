//! What a misspelt name may have meant.

/// Comparing takes time by the product of two names' lengths.
const MAX_NAME_CHARS: usize = 100;

/// The end of a message such as "column 'x' does not exist". It is empty if no name is close.
pub fn did_you_mean<'a>(name: &str, known: impl Iterator<Item = &'a str>) -> String {
    let name: String = name.to_lowercase().chars().take(MAX_NAME_CHARS).collect();
    let tolerance = name.chars().count().div_ceil(3);
    let ranked = known.map(|other| (strsim::osa_distance(&name, &other.to_lowercase()), other));
    let closest = ranked.filter(|(distance, _)| *distance <= tolerance).min();
    closest.map(|(_, other)| format!("; did you mean '{other}'?")).unwrap_or_default()
}
