//! Which of a partition's files an automatic compaction rewrites.
//!
//! Trino's rule takes every file under 100 MB, so a job would rewrite up to that much for each few commits. This is the
//! size-tiered rule of a log-structured merge tree: a file is rewritten only together with at least its own size in smaller
//! ones. So a row is copied once for each doubling, and a partition has about as many files as doublings.

/// Opening a file costs a reader about as much as reading this. Any smaller file is worth rewriting.
const BYTES_PER_FILE: u64 = 1 << 20;
/// A file is rewritten for its deletes once one of this many rows is gone.
const ROWS_PER_DELETED: u64 = 10;

#[derive(Clone, Copy, Debug, Default)]
pub struct File {
    pub bytes: u64,
    pub rows: u64,
    /// How many apply to it.
    pub delete_files: u64,
    /// By those that speak of it alone.
    pub deleted_rows: u64,
}

impl File {
    /// Whether it is worth a compaction by itself.
    pub fn is_wasteful(&self) -> bool {
        self.bytes > BYTES_PER_FILE && self.deleted_rows.saturating_mul(ROWS_PER_DELETED) >= self.rows
    }

    fn has_costly_deletes(&self) -> bool {
        self.is_wasteful() || self.delete_files.saturating_mul(BYTES_PER_FILE) >= self.bytes
    }
}

/// What one compaction may still take. A larger one would lose more to each conflict, and the next job does the rest.
pub struct Budget {
    files: usize,
    bytes: u64,
}

impl Budget {
    pub fn new() -> Self {
        Self { files: 10_000, bytes: 16 << 30 }
    }

    /// Whether to rewrite each of a partition's files, which come smallest first.
    pub fn choose(&mut self, files: &[File], threshold_bytes: u64) -> Vec<bool> {
        let (mut tier, mut smaller_bytes) = (0, 0);
        for (position, file) in files.iter().take_while(|it| it.bytes < threshold_bytes).enumerate() {
            if file.bytes <= BYTES_PER_FILE.max(smaller_bytes) {
                tier = position + 1;
            }
            smaller_bytes += file.bytes;
        }
        let is_chosen = |(position, file): (usize, &File)| {
            let is_worth_it = (position < tier && tier > 1) || file.has_costly_deletes();
            let fits = is_worth_it && self.files > 0 && self.bytes > 0;
            if fits {
                (self.files, self.bytes) = (self.files - 1, self.bytes.saturating_sub(file.bytes));
            }
            fits
        };
        files.iter().enumerate().map(is_chosen).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const THRESHOLD: u64 = 96 << 20;

    #[test]
    fn a_stream_of_small_files_is_copied_a_few_times_and_leaves_few_files() {
        let (mut sizes, mut copied, new_bytes) = (Vec::new(), 0, 2 << 20);
        for _ in 0..2000 {
            sizes.extend([new_bytes / 10; 10]);
            sizes.sort();
            let files = Vec::from_iter(sizes.iter().map(|&bytes| File { bytes, rows: 1, ..File::default() }));
            let mut chosen = Budget::new().choose(&files, THRESHOLD).into_iter();
            let merged: u64 = sizes.extract_if(.., |_| chosen.next().unwrap()).sum();
            sizes.push(merged);
            copied += merged;
            assert!(sizes.iter().filter(|it| **it < THRESHOLD).count() <= 7, "{sizes:?}");
        }
        assert!(copied < 5 * 2000 * new_bytes, "{}", copied / (2000 * new_bytes));
    }

    #[test]
    fn a_large_file_is_rewritten_only_for_many_deletes() {
        let is_chosen = |delete_files, deleted_rows| {
            let file = File { bytes: 200 << 20, rows: 1000, delete_files, deleted_rows };
            Budget::new().choose(&[file], THRESHOLD)[0]
        };
        assert_eq!(
            [is_chosen(1, 99), is_chosen(199, 0), is_chosen(1, 100), is_chosen(200, 0)],
            [false, false, true, true]
        );
    }
}
