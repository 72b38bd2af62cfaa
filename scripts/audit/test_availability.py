"""Tests which failed requests the audit accepts."""

import unittest

from availability import RECOVERY_S, Outage, Request, find_unexplained_failures

CONFLICT = "version 7 was overwritten or deleted"


def create_failure(start, end, action="put_object", message="no leader"):
    return Request(start, end, action, "key", "ServiceUnavailable", message)


class AvailabilityTest(unittest.TestCase):
    def test_accepts_failures_only_during_outage_and_recovery(self):
        accepted = [create_failure(90, 101), create_failure(106, 107 + RECOVERY_S)]
        rejected = [create_failure(90, 99), create_failure(106, 108 + RECOVERY_S), create_failure(130, 131)]
        self.assertEqual(find_unexplained_failures(accepted + rejected, [Outage(100, 107)]), rejected)

    def test_rejects_upload_that_collection_fenced(self):
        failure = create_failure(0, 30, message="the write epoch must be from 5 to 6, but was 4")
        self.assertEqual(find_unexplained_failures([failure], []), [failure])

    def test_accepts_copy_conflict_only_with_concurrent_write_of_its_key(self):
        copy = create_failure(10, 12, "copy_onto_source", CONFLICT)
        write = Request(9, 11, "put_object", "key", None, None)
        self.assertEqual(find_unexplained_failures([copy, write], []), [])
        for other in (write._replace(end=9.5), write._replace(key="other"), write._replace(action="read_object")):
            self.assertEqual(find_unexplained_failures([copy, other], []), [copy])
        for failure in (copy._replace(action="copy_object"), copy._replace(error_message="no leader")):
            self.assertEqual(find_unexplained_failures([failure, write], []), [failure])
