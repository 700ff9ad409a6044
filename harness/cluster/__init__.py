"""Real Holdfast nodes, started one by one or by `holdfast up`."""

from .nodes import DISTRIBUTE, Cluster, Node, flags, ready_line

__all__ = ["DISTRIBUTE", "Cluster", "Node", "flags", "ready_line"]
