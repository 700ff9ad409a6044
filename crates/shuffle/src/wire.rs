//! Requests and replies between workers, as the bodies of whatever carries them.
//!
//! ```text
//! reply = length of the table | table: for each answer, its index and its length | blocks ...
//! ```

use bytes::{Buf, Bytes};
use holdfast_protocol::codec::{self, DecodeError};

use crate::piece::{Answer, Limits, Piece, Request};
use crate::{Corrupt, Outputs};

/// No reader can make a holder load more than about this for one request.
pub(crate) const MAX_PIECE_BYTES: u64 = 64 << 20;

/// Blocks smaller than this are copied together, which is cheaper than sending each by itself.
const SMALL_CHUNK_BYTES: usize = 32 << 10;

type Table = Vec<Option<(Bytes, u64)>>;

/// Answers a peer's request. The reply is the concatenation of the result.
pub async fn serve(outputs: &Outputs, request: &[u8]) -> Result<Vec<Bytes>, DecodeError> {
    let mut request: Request = codec::decode(request)?;
    let most_bytes = request.limits.most_bytes.clamp(1, MAX_PIECE_BYTES);
    request.limits = Limits { enough_bytes: request.limits.enough_bytes.clamp(1, most_bytes), most_bytes };
    Ok(encode_reply(outputs.answer(&request).await))
}

pub(crate) fn encode_reply(answers: Vec<Answer>) -> Vec<Bytes> {
    let (mut table, mut chunks) = (Table::new(), Vec::new());
    for answer in answers {
        table.push(match answer {
            Answer::Lost => None,
            Answer::Piece(piece) => {
                let bytes = piece.bytes();
                chunks.extend(piece.chunks);
                Some((piece.index, bytes))
            }
        });
    }
    let table = codec::encode(&table);
    chunks.splice(..0, [Bytes::copy_from_slice(&(table.len() as u32).to_le_bytes()), table]);
    let runs = chunks.chunk_by(|a, b| a.len().max(b.len()) < SMALL_CHUNK_BYTES);
    runs.map(|run| if let [alone] = run { alone.clone() } else { run.concat().into() }).collect()
}

pub(crate) fn decode_reply(mut reply: Bytes) -> Result<Vec<Answer>, Corrupt> {
    let malformed = Corrupt("a reply is malformed");
    let table_end = 4 + (&reply[..]).try_get_u32_le().map_err(|_| malformed)? as usize;
    let mut take = |bytes: u64| (bytes <= reply.len() as u64).then(|| reply.split_to(bytes as usize)).ok_or(malformed);
    let head = take(table_end as u64)?;
    let table: Table = codec::decode(&head[4..table_end]).map_err(|_| malformed)?;
    if table.is_empty() {
        return Err(malformed);
    }
    let answer = |row: Option<(Bytes, u64)>| match row {
        Some((index, bytes)) => Ok(Answer::Piece(Piece { index, chunks: vec![take(bytes)?] })),
        None => Ok(Answer::Lost),
    };
    table.into_iter().map(answer).collect()
}
