//! Durable query state, on etcd or in a folder.
