//! Plays one script with every combination of some variables, on all cores, and tabulates the figures.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::figures::Figures;
use crate::parallel;
use crate::script::{self, Failure};

type Variables = BTreeMap<String, String>;

/// A Markdown table with a row for each combination. A figure is the median over the seeds, with its range.
pub fn table(
    script: &str,
    choices: &[(String, Vec<String>)],
    seeds: Range<u64>,
    shown: &[String],
) -> Result<String, Failure> {
    let mut rows = vec![Variables::new()];
    for (name, values) in choices {
        let with =
            |row: &Variables, value: &String| row.clone().into_iter().chain([(name.clone(), value.clone())]).collect();
        rows = rows.iter().flat_map(|row| values.iter().map(|value| with(row, value)).collect::<Vec<_>>()).collect();
    }
    let runs = seeds.end - seeds.start;
    let play = |run: u64| script::play(script, seeds.start + run % runs, rows[(run / runs) as usize].clone());
    let results = parallel::map(0..rows.len() as u64 * runs, |run| play(run).map(|outcome| outcome.figures));
    let results: Vec<Figures> = results.into_iter().collect::<Result<_, _>>()?;

    let line = |cells: Vec<String>| format!("| {} |\n", cells.join(" | "));
    let header: Vec<_> = choices.iter().map(|(name, _)| name).chain(shown).cloned().collect();
    let mut table = line(header.clone()) + &line(vec!["---".into(); header.len()]);
    for (row, results) in rows.iter().zip(results.chunks(runs as usize)) {
        let settings = choices.iter().map(|(name, _)| row[name].clone());
        table += &line(settings.chain(shown.iter().map(|name| cell(results, name))).collect());
    }
    Ok(table)
}

fn cell(results: &[Figures], name: &str) -> String {
    let mut values: Vec<f64> = results.iter().filter_map(|figures| figures.get(name)).copied().collect();
    values.sort_by(f64::total_cmp);
    let Some((least, most)) = values.first().zip(values.last()) else { return "-".into() };
    let [least, median, most] = [*least, values[values.len() / 2], *most].map(rounded);
    if least == most { median } else { format!("{median} ({least} to {most})") }
}

pub fn rounded(value: f64) -> String {
    match value.abs() {
        _ if value.fract() == 0.0 => format!("{value}"),
        100.0.. => format!("{value:.0}"),
        10.0.. => format!("{value:.1}"),
        1.0.. => format!("{value:.2}"),
        _ => format!("{value:.3}"),
    }
}
