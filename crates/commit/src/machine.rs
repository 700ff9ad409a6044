//! Runs a try one call at a time.
//!
//! The protocol is written as `async` functions, so that each statement reads from top to bottom and the compiler
//! derives its states. There is no runtime: the only thing that they can await is the reply to a [`Call`].

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use holdfast_protocol::QueryError;
use parking_lot::Mutex;

use crate::committer::Committer;
use crate::{Call, Problem, Reply, Result, Settled, Statement, Try, Unsettled};

/// One try at a commit. It may be dropped between any two steps, as when its coordinator dies.
pub struct Machine<'a> {
    state: Pin<Box<dyn Future<Output = Result<Settled, Unsettled>> + Send + 'a>>,
    port: Port,
}

#[derive(Debug)]
pub enum Step {
    /// The driver must carry this out, and pass the result to [`Machine::handle_reply`].
    Call(Call),
    Done(Result<Settled, Unsettled>),
}

impl<'a> Machine<'a> {
    /// Begins a try, and returns its first step. `describe` words its errors.
    pub fn start(
        statement: Statement,
        this_try: Try,
        describe: impl Fn(Problem) -> QueryError + Send + Sync + 'a,
    ) -> (Self, Step) {
        let port = Port::default();
        let committer = Committer::new(statement, this_try, port.clone(), Box::new(describe));
        let mut machine = Self { state: Box::pin(committer.run()), port };
        let step = machine.advance();
        (machine, step)
    }

    /// Takes the result of the latest call, and returns the next step.
    pub fn handle_reply(&mut self, reply: Result<Reply>) -> Step {
        self.port.0.lock().reply = Some(reply);
        self.advance()
    }

    fn advance(&mut self) -> Step {
        match self.state.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(outcome) => Step::Done(outcome),
            Poll::Pending => Step::Call(self.port.0.lock().call.take().expect("a try waits only for a call")),
        }
    }
}

/// Where the protocol leaves a call, and finds its reply.
#[derive(Clone, Default)]
pub(crate) struct Port(Arc<Mutex<Exchange>>);

#[derive(Default)]
struct Exchange {
    call: Option<Call>,
    reply: Option<Result<Reply>>,
}

impl Port {
    pub async fn call(&self, call: Call) -> Result<Reply> {
        self.0.lock().call = Some(call);
        poll_fn(|_| self.0.lock().reply.take().map_or(Poll::Pending, Poll::Ready)).await
    }
}

/// Defines a method that makes a call and unwraps one variant of its reply.
macro_rules! typed_calls {
    ($($method:ident: $variant:ident($type:ty),)*) => {
        impl Port {
            $(pub async fn $method(&self, call: Call) -> Result<$type> {
                match self.call(call).await? {
                    Reply::$variant(value) => Ok(value),
                    other => unreachable!("the driver replied {other:?} in place of {}", stringify!($variant)),
                }
            })*
        }
    };
}

typed_calls! {
    flag: Flag(bool),
    relation: Relation(Option<crate::Relation>),
    kind: Kind(Option<crate::Kind>),
    namespace: Namespace(Option<crate::Namespace>),
    places: Places(Vec<crate::Place>),
    history: History(crate::History),
    earlier: Earlier(Option<crate::EarlierMetadata>),
    answer: Answer(crate::Answer),
    key: Key(Option<String>),
    clock: KeyClock(Option<crate::KeyClock>),
}
