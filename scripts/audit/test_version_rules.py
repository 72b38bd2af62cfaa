"""Run with: python3 -B -m unittest discover -s scripts/audit"""

import math
import unittest

from version_rules import (
    DELETE_MARKER,
    LEGAL_HOLD,
    NULL_VERSION,
    Event,
    ForbiddenRequest,
    Listing,
    Lock,
    Observation,
    Release,
    Removal,
    VersioningChange,
    Write,
    find_version_violations,
)

PATH = "bucket/key"
ENABLEMENT = VersioningChange("bucket", 0, 1, is_enabled=True)
FIRST_WRITE = Write(PATH, 2, 3, "v1", "a", noncurrent_lifetime_s=100)
SECOND_WRITE = Write(PATH, 4, 5, "v2", "b")


def create_absence(start: float) -> Observation:
    return Observation(PATH, start, start + 1, "v1", None)


class VersionRulesTest(unittest.TestCase):
    def assert_rules(self, expected_rules: list[str], *events: Event) -> None:
        violations = find_version_violations([ENABLEMENT, FIRST_WRITE, *events])
        self.assertEqual(expected_rules, [violation.split(":")[0] for violation in violations])

    def test_finds_lost_version_unless_its_removal_has_started(self) -> None:
        self.assert_rules(["lost_version"], SECOND_WRITE, create_absence(6))
        self.assert_rules(["lost_version"], create_absence(6), Removal(PATH, 8, 9, "v1"))
        self.assert_rules([], Removal(PATH, 4, math.inf, "v1"), create_absence(6))

    def test_finds_key_without_versions(self) -> None:
        self.assert_rules(["lost_version"], Observation(PATH, 4, 5, None, None, is_current=True))
        self.assert_rules([], Observation(PATH, 2.5, 5, None, None, is_current=True))

    def test_counts_lifetime_from_successor(self) -> None:
        successor = Write(PATH, 50, 51, "v2", "b")
        self.assert_rules(["lost_version"], create_absence(500))
        self.assert_rules(["lost_version"], successor, create_absence(148))
        self.assert_rules([], successor, create_absence(150))

    def test_finds_version_that_no_accepted_request_wrote(self) -> None:
        self.assert_rules(["unwritten_version"], SECOND_WRITE, Observation(PATH, 6, 7, "v1", "b"))
        marker = Observation(PATH, 6, 7, "v3", DELETE_MARKER, is_current=True)
        self.assert_rules(["unwritten_version"], marker)
        self.assert_rules([], Write(PATH, 4, math.inf, None, DELETE_MARKER), marker)

    def test_finds_removed_version(self) -> None:
        read = Observation(PATH, 6, 7, "v1", "a")
        self.assert_rules(["returned_removed_version"], Removal(PATH, 4, 5, "v1"), read)
        self.assert_rules([], Removal(PATH, 4, math.inf, "v1"), read)

    def test_finds_stale_current_version_unless_newer_one_was_removed(self) -> None:
        read = Observation(PATH, 8, 9, "v1", "a", is_current=True)
        self.assert_rules(["stale_current_version"], SECOND_WRITE, read)
        self.assert_rules([], SECOND_WRITE, Removal(PATH, 6, 7, "v2"), read)

    def test_finds_misordered_or_repeated_entries(self) -> None:
        self.assert_rules(["misordered_listing"], SECOND_WRITE, Listing(PATH, 6, 7, ["v1", "v2"]))
        self.assert_rules(["misordered_listing"], Listing(PATH, 6, 7, ["v1", "v1"]))
        self.assert_rules([], SECOND_WRITE, Listing(PATH, 6, 7, ["v2", "v1"]))

    def test_finds_repeated_version_id(self) -> None:
        self.assert_rules(["repeated_version_id"] * 2, Write(PATH, 4, 5, "v1", "b"))

    def test_finds_write_that_ignores_versioning_state(self) -> None:
        null_write = Write(PATH, 6, 7, NULL_VERSION, "b")
        suspension = VersioningChange("bucket", 4, 5, is_enabled=False)
        self.assert_rules(["ignored_versioning_state"], null_write)
        self.assert_rules(["ignored_versioning_state"], suspension, Write(PATH, 6, 7, "v2", "b"))
        self.assert_rules([], suspension, null_write)
        self.assert_rules([], VersioningChange("bucket", 0.5, math.inf, is_enabled=False), null_write)

    def test_finds_removal_before_end_of_retention(self) -> None:
        lock = Lock(PATH, 2, 3, "v1", "COMPLIANCE", retain_until=20)
        bypass = Release(PATH, 4, 5, "v1", "GOVERNANCE")
        self.assert_rules(["removed_locked_version"], lock, bypass, Removal(PATH, 4, 5, "v1"))
        self.assert_rules(["removed_locked_version"], lock, Removal(PATH, 4, math.inf, "v1"), create_absence(6))
        self.assert_rules([], lock, Removal(PATH, 19, 21, "v1"))

    def test_accepts_removal_only_after_release(self) -> None:
        for mode in ("GOVERNANCE", LEGAL_HOLD):
            events = [Lock(PATH, 2, 3, "v1", mode, math.inf), Removal(PATH, 6, 7, "v1")]
            self.assert_rules(["removed_locked_version"], *events, Release(PATH, 8, 9, "v1", mode))
            self.assert_rules([], *events, Release(PATH, 4, 5, "v1", mode))

    def test_finds_shortened_or_changed_retention(self) -> None:
        lock = Lock(PATH, 2, 3, "v1", "COMPLIANCE", retain_until=20)
        for locks in ({}, {"COMPLIANCE": 19}, {"GOVERNANCE": 20}):
            self.assert_rules(["weakened_lock"], lock, Observation(PATH, 4, 5, "v1", "a", locks=locks))
        self.assert_rules([], lock, Observation(PATH, 4, 5, "v1", "a", locks={"COMPLIANCE": 30}))

    def test_finds_successful_forbidden_request(self) -> None:
        self.assert_rules(["exceeded_rights"], ForbiddenRequest(PATH, 4, 5, "append delete_object", None))
        self.assert_rules([], ForbiddenRequest(PATH, 4, 5, "append delete_object", "AccessDenied"))
