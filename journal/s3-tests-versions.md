# The version, lock, lifecycle and condition tests of ceph/s3-tests

Commit 5b39871 of the suite ran against a local cluster of 40 hosts. `lifecycle_day_s` and the suite's `lc_debug_interval` were both 10.

```sh
pytest s3tests/functional/test_s3.py -k '(version or object_lock or lifecycle or if_match or ifmatch
  or ifnon or if_none or delete_marker or conditional or ifmodified or ifunmodified)
  and not bucket_logging and not transition'
```

| Run | Passed | Failed | Skipped |
| --- | --- | --- | --- |
| First | 141 | 13 | 1 |
| With the two fixes below | 145 | 9 | 1 |

- Two tests list a prefix and a size in a `Filter` without `And`. That has one meaning, and is now accepted.
- Two compare `x-amz-expiration` with the time of the PUT. The header dropped the milliseconds, so it was less than a day later. Expirations now round up to a second.

Of all of `test_s3.py` and `test_headers.py`, without the names `bucket_logging`, `cloud`, `restore` and `read_through`, 388 passed, 364 failed and 9 were skipped. Of the failures, 271 ended with `NotImplemented`.

## The tests that do not apply

| Tests | Why |
| --- | --- |
| `bucket_list_return_data_versioning`, `versioned_object_acl`, `versioned_object_acl_no_version_specified` | They read an ACL. |
| `lifecycle_expiration_` with `tags1`, `tags2`, `versioned_tags2`, `noncur_tags1`, `header_tags_head` or `header_and_tags_head` | Objects have no tags, so a rule with a tag filter gets 501. |
| `*transition*` (excluded), `list_object_versions_restore_status` (skipped) | There is one storage class. |
| `bucket_logging_*` (excluded) | Gateways write their own access log. |

## Where the suite decided

It marks its conditional deletions as failing on AWS, and Wimbrel follows the suite: a condition on an absent key succeeds, and `If-Match: *` matches a delete marker. A 404 for a key without a marker has `x-amz-delete-marker: false`.
