"""What the tests and the benchmarks share. It drives Holdfast through its public interface alone."""

from .client import Client, QueryFailed, Result
from .cluster import Cluster, Node
from .history import History
from .oracle import Oracle
from .process import wait_until
from .up import Up

__all__ = ["Client", "Cluster", "History", "Node", "Oracle", "QueryFailed", "Result", "Up", "wait_until"]
