//! Listening, dialling and framed links between nodes.
