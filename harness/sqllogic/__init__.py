"""DataFusion's sqllogictest corpus, replayed on a cluster: SQL that nobody here wrote."""

from .replay import Outcome
from .run import replay_corpus, summary

__all__ = ["Outcome", "replay_corpus", "summary"]
