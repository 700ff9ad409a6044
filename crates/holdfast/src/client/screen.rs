//! Where a result's text goes: standard output, or a pager if it is more than the terminal shows at once.

use std::io::{self, Write};
use std::process::{Child, Command, Stdio};

use terminal_size::{Height, Width, terminal_size_of};
use unicode_width::UnicodeWidthStr;

/// It keeps long lines whole, and leaves its last screen behind.
const LESS: &str = "less -FSX";
/// For the summary and the next prompt.
const LINES_SPARED: usize = 2;

#[derive(Clone, Copy)]
pub struct Size {
    pub columns: usize,
    lines: usize,
}

impl Size {
    /// `None` unless standard output is a terminal.
    pub fn of_terminal() -> Option<Self> {
        let (Width(columns), Height(lines)) = terminal_size_of(io::stdout())?;
        Some(Self { columns: columns.into(), lines: lines.into() })
    }

    fn holds(self, text: &str) -> bool {
        text.lines().count() + LINES_SPARED <= self.lines && text.lines().all(|line| line.width() <= self.columns)
    }
}

/// The user's pager, or else `less` if there is one. An empty `PAGER` means none.
pub fn default_pager() -> Option<String> {
    let has_less = || Command::new("less").arg("--version").output().is_ok();
    std::env::var("PAGER").ok().or_else(|| has_less().then(|| LESS.into())).filter(|command| !command.is_empty())
}

/// For one result.
pub enum Screen<'a> {
    /// Nothing has been written, so the pager may still be wanted.
    Blank {
        pager: Option<&'a str>,
    },
    Direct,
    Paged(Child),
}

impl Screen<'_> {
    /// Decides by the first text.
    pub fn open_for(&mut self, text: &str, is_last: bool) -> io::Result<()> {
        if let Self::Blank { pager } = *self {
            *self = match pager.zip(Size::of_terminal()) {
                Some((pager, size)) if !(is_last && size.holds(text)) => {
                    Self::Paged(Command::new("sh").args(["-c", pager]).stdin(Stdio::piped()).spawn()?)
                }
                _ => Self::Direct,
            };
        }
        Ok(())
    }

    /// Fails with `BrokenPipe` if the reader has left.
    pub fn write(&mut self, text: &str) -> io::Result<()> {
        match self {
            Self::Paged(Child { stdin: Some(pipe), .. }) => pipe.write_all(text.as_bytes()),
            _ => io::stdout().write_all(text.as_bytes()).and_then(|()| io::stdout().flush()),
        }
    }

    pub fn is_paged(&self) -> bool {
        matches!(self, Self::Paged(_))
    }
}

/// Waits until the user has left the pager.
impl Drop for Screen<'_> {
    fn drop(&mut self) {
        if let Self::Paged(pager) = self {
            let _ = pager.wait();
        }
    }
}
