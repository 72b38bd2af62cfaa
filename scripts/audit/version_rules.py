"""Checks a record of requests to versioned buckets against the promises for versions, locks and access keys.

Times are Unix seconds. A change without a definite answer has an infinite `end`: it may take effect at any later time,
or never. A refused change is not recorded, so it excuses nothing.
"""

import collections
import dataclasses
import math
from collections.abc import Iterable, Iterator

DELETE_MARKER = "delete-marker"
NULL_VERSION = "null"
LEGAL_HOLD = "LEGAL_HOLD"


@dataclasses.dataclass(frozen=True)
class Event:
    """path is BUCKET/KEY, or BUCKET for a change of the bucket."""

    path: str
    start: float
    end: float


@dataclasses.dataclass(frozen=True)
class Write(Event):
    """Adds an object with a unique ETag, or a DELETE_MARKER. version_id is None without a definite answer."""

    version_id: str | None
    etag: str
    # The time after which a lifecycle rule may remove this version once it is noncurrent.
    noncurrent_lifetime_s: float = math.inf


@dataclasses.dataclass(frozen=True)
class Removal(Event):
    """Deletes a version other than NULL_VERSION."""

    version_id: str


@dataclasses.dataclass(frozen=True)
class Lock(Event):
    """An acknowledged retention, or a LEGAL_HOLD with an infinite retain_until."""

    version_id: str
    mode: str
    retain_until: float


@dataclasses.dataclass(frozen=True)
class Release(Event):
    """A request that may end a lock: a full key's governance bypass, or the removal of a legal hold."""

    version_id: str
    mode: str


@dataclasses.dataclass(frozen=True)
class Observation(Event):
    """etag is None if the version was absent. A current version_id of None means that the key had no version.

    locks has the retain_until of each mode, or is None if the response does not show locks.
    """

    version_id: str | None
    etag: str | None
    is_current: bool = False
    locks: dict[str, float] | None = None


@dataclasses.dataclass(frozen=True)
class Listing(Event):
    """The listed versions that hold data, newest first."""

    version_ids: list[str]


@dataclasses.dataclass(frozen=True)
class VersioningChange(Event):
    is_enabled: bool


@dataclasses.dataclass(frozen=True)
class ForbiddenRequest(Event):
    """A request that exceeds the rights of its access key. error_code is None after a success."""

    description: str
    error_code: str | None


def find_version_violations(events: Iterable[Event]) -> list[str]:
    events_by_path = collections.defaultdict(list)
    for event in events:
        events_by_path[event.path].append(event)
    return [
        f"{rule}: {event}"
        for path, key_events in events_by_path.items()
        for rule, event in KeyHistory(key_events, events_by_path.get(path.split("/")[0], [])).find_violations()
    ]


class KeyHistory:
    """The events of one path. Each `check_` method yields the name of a violated rule, and the event."""

    def __init__(self, events: list[Event], bucket_events: list[Event]) -> None:
        self.events = collections.defaultdict(list)
        for event in events:
            self.events[type(event)].append(event)
        self.events[VersioningChange] = [event for event in bucket_events if isinstance(event, VersioningChange)]

    def find_violations(self) -> Iterator[tuple[str, Event]]:
        yield from self.check_version_ids()
        yield from self.check_order()
        yield from self.check_locks()
        for observation in self.events[Observation]:
            yield from self.check_observation(observation)
        for request in self.events[ForbiddenRequest]:
            if request.error_code is None:
                yield "exceeded_rights", request

    def select_events(self, event_type: type, version_id: str | None) -> list:
        return [event for event in self.events[event_type] if event.version_id == version_id]

    def check_version_ids(self) -> Iterator[tuple[str, Event]]:
        changes = self.events[VersioningChange]
        for write in self.events[Write]:
            if write.version_id is None:
                continue
            is_versioned = write.version_id != NULL_VERSION
            if is_versioned and len(self.select_events(Write, write.version_id)) > 1:
                yield "repeated_version_id", write
            last_start = max((change.start for change in changes if change.end < write.start), default=-math.inf)
            if not any(
                change.is_enabled == is_versioned and change.start <= write.end and change.end >= last_start
                for change in changes
            ):
                yield "ignored_versioning_state", write

    def check_order(self) -> Iterator[tuple[str, Event]]:
        writes_by_id = {write.version_id: write for write in self.events[Write] if write.version_id != NULL_VERSION}
        for listing in self.events[Listing]:
            writes = [writes_by_id[version_id] for version_id in listing.version_ids if version_id in writes_by_id]
            if len(set(writes)) < len(writes) or any(
                newer.end < older.start for index, newer in enumerate(writes) for older in writes[index + 1 :]
            ):
                yield "misordered_listing", listing

    def check_locks(self) -> Iterator[tuple[str, Event]]:
        for lock in self.events[Lock]:
            releases = [
                release for release in self.select_events(Release, lock.version_id) if release.mode == lock.mode
            ]
            deadline = min([lock.retain_until, *(release.start for release in releases)])
            for removal in self.select_events(Removal, lock.version_id):
                if removal.end < deadline:
                    yield "removed_locked_version", removal
            for observation in self.select_events(Observation, lock.version_id):
                if lock.end < observation.start and observation.end < deadline:
                    if observation.etag is None:
                        yield "removed_locked_version", observation
                    elif observation.locks is not None and observation.locks.get(lock.mode, 0) < lock.retain_until:
                        yield "weakened_lock", observation

    def check_observation(self, observation: Observation) -> Iterator[tuple[str, Event]]:
        present_writes = [write for write in self.events[Write] if self.must_exist(write, observation)]
        if observation.etag is None:
            if any(observation.version_id in (None, write.version_id) for write in present_writes):
                yield "lost_version", observation
            return
        sources = [
            write
            for write in self.events[Write]
            if write.etag == observation.etag
            and write.version_id in (None, observation.version_id)
            and write.start <= observation.end
        ]
        if not sources:
            yield "unwritten_version", observation
        elif any(removal.end < observation.start for removal in self.select_events(Removal, observation.version_id)):
            yield "returned_removed_version", observation
        elif observation.is_current and any(
            all(source.end < newer.start for source in sources) for newer in present_writes
        ):
            yield "stale_current_version", observation

    def must_exist(self, write: Write, observation: Observation) -> bool:
        """A null version counts as long as the newer null version that replaces it would."""
        return (
            write.end < observation.start
            and not any(removal.start <= observation.end for removal in self.select_events(Removal, write.version_id))
            and not any(
                successor is not write
                and successor.end >= write.start
                and max(successor.start, write.start) + write.noncurrent_lifetime_s <= observation.end
                for successor in self.events[Write]
            )
        )
