"""Real Holdfast nodes, started one by one or by `holdfast up`."""

from .nodes import DISTRIBUTE, NO_OVERLAP, Cluster, Node, flags, ready_line

__all__ = ["DISTRIBUTE", "NO_OVERLAP", "Cluster", "Node", "flags", "ready_line"]
