//! A story that few seeds tell, with the commit and the catalog alone, so that no change to the scheduler can alter it.

use holdfast_commit::{Change, Kind, Place, Statement};

use super::*;

/// Makes one try, and returns the note that it leaves in the log. An owner that `dies` does so just after its request has
/// taken effect.
fn try_once(catalog: &mut Catalog, mut note: Note, sabotage: Option<Sabotage>, dies: bool) -> Note {
    let given = holdfast_commit::Try {
        note: note.clone(),
        in_doubt: !dies,
        may_be_restored: false,
        outstanding: Vec::new(),
        only_looks: false,
        lasted: Duration::ZERO,
        is_overdue: false,
        seed: 0,
        sabotage,
    };
    let (machine, mut step) = Machine::start(catalog.statement.clone(), given, describe);
    let mut this_try =
        Try { machine, files: vec![row_count(Epoch::FIRST)], current: None, built: Content::Rows, call: None };
    while let Step::Call(call) = step {
        let reply = match call {
            Call::Record(recorded) => {
                note = *recorded;
                Reply::Done
            }
            Call::CheckOwner | Call::Pause | Call::Build(_) => Reply::Done,
            Call::IsDenialLocal => Reply::Flag(false),
            Call::Send(request, key) => {
                let message = this_try.message(catalog, request, key);
                Reply::Answer(catalog.receive(&message))
            }
            call => look(catalog, &mut this_try, call),
        };
        if dies && !catalog.truth.effects.is_empty() {
            break;
        }
        step = this_try.machine.handle_reply(Ok(reply));
    }
    note
}

/// A table is renamed, and its owner dies before the answer. Somebody renames it back, and the catalog forgets any idempotency
/// keys. Returns how often the statement has taken effect once a successor has tried.
fn effects_of_a_rename_that_was_undone(keys: Option<Keys>, sabotage: Option<Sabotage>) -> usize {
    let mut catalog = Catalog::default();
    let Statement { home, change: Change::Snapshot { uuid, .. }, .. } = catalog.statement.clone() else {
        unreachable!()
    };
    let to = Place { name: "u".into(), ..home.clone() };
    catalog.statement.change = Change::Rename { kind: Kind::Table, uuid, to: to.clone() };
    catalog.keys = keys;
    let note = try_once(&mut catalog, Note::default(), sabotage, true);
    catalog.rename_as_rival(&to, home);
    catalog.keys.iter_mut().for_each(Keys::expire);
    try_once(&mut catalog, note, sabotage, false);
    catalog.truth.effects.len()
}

#[test]
fn a_rename_that_was_undone_is_not_made_again_without_a_live_key() {
    for keys in [None, Some(Keys::default())] {
        assert_eq!(effects_of_a_rename_that_was_undone(keys, None), 1);
    }
}

#[cfg(feature = "sabotage")]
#[test]
fn it_is_made_again_if_a_rule_against_that_is_switched_off() {
    for (keys, sabotage) in [(Some(Keys::default()), Sabotage::Lifetime), (None, Sabotage::Once), (None, Sabotage::Log)]
    {
        assert_eq!(effects_of_a_rename_that_was_undone(keys, Some(sabotage)), 2, "{sabotage:?}");
    }
}
