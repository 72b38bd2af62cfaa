# The bucket and checksum tests of ceph/s3-tests

Commit 5b39871 of the suite ran against a local cluster, with boto3 1.43.107, on `test_s3.py` and `test_headers.py`:

```sh
pytest -k '(bucket or checksum or cksum) and not (policy or acl or logging or object_lock or version
  or lifecycle or encryption or post_object or public or ownership or aws2)'
```

The excluded names cover versioning, locks and lifecycle rules, which were run separately, and features that Wimbrel does not have: policies, ACLs, ownership controls, bucket logging and encryption settings, browser POSTs and Signature Version 2.

| Run | Passed | Failed | Skipped |
| --- | --- | --- | --- |
| Several buckets per subscriber | 125 | 29 | 0 |
| With the checksums of parts, and the changed set-up | 132 | 21 | 1 |

Six checksum tests needed the checksums of a completed object's parts, and the part count after a composite checksum in GetObjectAttributes. An object now stores its parts' checksums if they fit in 8 KiB: 182 of SHA-256, or 910 of CRC32.

The set-up deletes the subscriber's first bucket, because `list_buckets_paginated` expects none. It also leaves `api_name` empty, which skips `bucket_get_location`: with `us-east-1`, the test expects that name, whereas Wimbrel returns an empty constraint.

## The failures

| Tests | Why they do not apply |
| --- | --- |
| `bucket_list_return_data`, `bucket_list_objects_anonymous`, `bucket_listv2_objects_anonymous`, `expected_bucket_owner`, `object_raw_get_bucket_gone`, `object_delete_key_bucket_gone`, `object_raw_authenticated_bucket_gone`, `access_bucket_private_object_private`, `access_bucket_private_objectv2_private`, `bucket_create_special_key_names`, `object_copy_not_owned_object_bucket` | They read or set an ACL. |
| `head_bucket_usage`, `bucket_head_extended`, `bucket_list_unordered`, `bucket_listv2_unordered` | Extensions of Ceph |
| `list_buckets_anonymous` | Every request must be signed. |
| `set_bucket_tagging` | Tags are not supported. |
| `bucket_list_prefix_unreadable` | With `encoding-type=url`, Wimbrel encodes `Prefix`, and boto3 does not decode that element of ListObjects. A raw prefix could contain characters that XML forbids. |
| `bucket_create_bad_expect_mismatch` | An unknown `Expect` gets HTTP's 417. |
| `bucket_create_bad_authorization_empty`, `bucket_create_bad_authorization_none` | The suite marks them as unable to change the header, so the request is valid. |
