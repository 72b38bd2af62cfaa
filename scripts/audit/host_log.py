"""Verifies every record in the piece log of a stopped host process, by docs/formats/host-log.md."""

import argparse
import json
import pathlib
import struct
import sys

import google_crc32c

SEGMENT_HEADER = b"WBHL" + struct.pack(">I", 1)
RECORD_HEADER = struct.Struct(">36xIII")
ALIGNMENT = 8


def verify_segment(path):
    """Returns the record count, or raises ValueError at the first byte that is in no valid record."""
    data = path.read_bytes()
    if not data.startswith(SEGMENT_HEADER):
        raise ValueError(f"{path} must start with {SEGMENT_HEADER}, but starts with {data[:8]}")
    offset, record_count = len(SEGMENT_HEADER), 0
    while offset < len(data):
        header = data[offset : offset + RECORD_HEADER.size].ljust(RECORD_HEADER.size)
        length, payload_checksum, header_checksum = RECORD_HEADER.unpack(header)
        if google_crc32c.value(header[8:44]) ^ int(path.stem) ^ offset != header_checksum:
            raise ValueError(f"{path} has a damaged header at offset {offset}")
        offset += RECORD_HEADER.size
        if google_crc32c.value(data[offset : offset + length]) != payload_checksum:
            raise ValueError(f"{path} has a damaged payload at offset {offset}")
        offset += length + -length % ALIGNMENT
        record_count += 1
    return record_count


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=pathlib.Path)
    record_count, violations = 0, []
    for path in sorted(parser.parse_args().data_directory.glob("pieces/*.log")):
        try:
            record_count += verify_segment(path)
        except ValueError as error:
            violations.append(str(error))
    print(json.dumps({"records": record_count, "violations": violations}))
    return 1 if violations or not record_count else 0


if __name__ == "__main__":
    sys.exit(main())
