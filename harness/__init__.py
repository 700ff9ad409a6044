"""What the tests and the benchmarks share. It drives Holdfast through its public interface alone."""

from .answers.oracle import Oracle
from .clients.client import Client, QueryFailed, Result
from .clients.history import History
from .cluster import Cluster, Node
from .cluster.up import Up
from .system.process import wait_until
from .tables import tpc

__all__ = ["Client", "Cluster", "History", "Node", "Oracle", "QueryFailed", "Result", "Up", "tpc", "wait_until"]
