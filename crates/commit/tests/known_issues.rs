//! Open bugs, each with an entry in `journal/bugs/`. These tests expect the right outcome, and so are expected to fail.

use std::time::Duration;

use holdfast_commit::{
    Answer, Call, Change, Machine, Note, Place, Relation, Reply, Request, Statement, Step, Try, Verdict,
};
use holdfast_protocol::{ErrorCode, QueryError};

/// `journal/bugs/writes-fenced-view-gets-another-error.md`
#[test]
#[should_panic(expected = "right: PermissionDenied")]
fn a_replacement_that_was_denied_and_fenced_fails_for_the_denial() {
    let mut catalog = Catalog::default();
    assert!(catalog.try_to_replace().is_none() && catalog.is_fenced, "the fence's answer was to be lost");
    let Some(Verdict::Refused(error)) = catalog.try_to_replace() else { panic!("it was to be refused") };
    assert_eq!(error.code, ErrorCode::PermissionDenied);
}

/// A catalog with one view, which denies its replacement until the fence arrives. The first fence's answer is lost.
#[derive(Default)]
struct Catalog {
    is_fenced: bool,
    /// What the query's log holds between two tries.
    note: Note,
}

impl Catalog {
    /// Makes one try, and returns its verdict if it has one.
    fn try_to_replace(&mut self) -> Option<Verdict> {
        let change = Change::ReplaceView { uuid: "uuid".into(), comment: None };
        let home = Place { namespace: "s".into(), name: "v".into() };
        let statement = Statement { token: "token".into(), home, change, is_lenient: false };
        let given = Try {
            note: self.note.clone(),
            in_doubt: false,
            may_be_restored: false,
            outstanding: Vec::new(),
            only_looks: false,
            lasted: Duration::ZERO,
            is_overdue: false,
            seed: 0,
            sabotage: None,
        };
        let (mut machine, mut step) = Machine::start(statement, given, |_| QueryError::new(ErrorCode::Internal, ""));
        loop {
            step = match step {
                Step::Call(call) => machine.handle_reply(self.reply(call)),
                Step::Done(outcome) => return outcome.ok().map(|settled| settled.verdict),
            };
        }
    }

    fn reply(&mut self, call: Call) -> Result<Reply, QueryError> {
        let refusal = |code| Reply::Answer(Answer::Refused(QueryError::new(code, "")));
        Ok(match call {
            Call::Load(_, place) => Reply::Relation(Some(Relation {
                place,
                uuid: "uuid".into(),
                location: "location".into(),
                metadata_file: u8::from(self.is_fenced).to_string(),
                has_receipt: false,
                signature: None,
                is_folder: false,
            })),
            Call::Send(Request::FenceView(_), _) if self.is_fenced => Reply::Answer(Answer::Accepted),
            Call::Send(Request::FenceView(_), _) => {
                self.is_fenced = true;
                return Err(QueryError::new(ErrorCode::CatalogUnavailable, "no answer"));
            }
            Call::Send(..) if self.is_fenced => refusal(ErrorCode::NotSupported),
            Call::Send(..) => refusal(ErrorCode::PermissionDenied),
            Call::Record(note) => {
                self.note = *note;
                Reply::Done
            }
            Call::ReadKeyClock => Reply::KeyClock(None),
            Call::IsDenialLocal => Reply::Flag(false),
            _ => Reply::Done,
        })
    }
}
