"""Files and the change feed of an EpochFS cluster, without a mount."""

from ._library import Attributes
from .client import Client
from .feed import Feed, FeedBatch, FeedReader
from .file import RawFile

__all__ = ["Attributes", "Client", "Feed", "FeedBatch", "FeedReader", "RawFile"]
