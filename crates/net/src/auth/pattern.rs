//! The patterns by which rules name users and tables.

/// In a pattern, `*` stands for any run of characters, and all else for itself.
pub fn matches_pattern(pattern: &str, name: &str) -> bool {
    let mut pieces = pattern.split('*');
    let Some(mut rest) = name.strip_prefix(pieces.next().unwrap_or_default()) else { return false };
    let Some(last) = pieces.next_back() else { return rest.is_empty() };
    for piece in pieces {
        match rest.split_once(piece) {
            Some((_, after)) => rest = after,
            None => return false,
        }
    }
    rest.ends_with(last)
}

#[cfg(test)]
mod tests {
    use super::matches_pattern;

    #[test]
    fn a_star_is_any_run_and_the_rest_must_match_whole() {
        for (pattern, name) in [("*", ""), ("a*", "a"), ("*@x.org", "ann@x.org"), ("a*b*c", "abbc"), ("a", "a")] {
            assert!(matches_pattern(pattern, name), "{pattern} {name}");
        }
        for (pattern, name) in [("a", "ab"), ("a*a", "a"), ("*@x.org", "ann@x.org.evil"), ("", "a"), ("a*b*b", "ab")] {
            assert!(!matches_pattern(pattern, name), "{pattern} {name}");
        }
    }
}
