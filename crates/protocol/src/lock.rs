/// Keeps a write from committing beside any other that has a lock of the same name and another group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Lock {
    pub name: u64,
    pub group: u64,
}

impl Lock {
    pub fn excludes(&self, other: &Self) -> bool {
        self.name == other.name && self.group != other.group
    }
}
