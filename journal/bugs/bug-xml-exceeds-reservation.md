# A document of empty elements exceeded its memory reservation

Status: fixed

## Symptom

Found by a review of the code (a model). By calculation, 8 MiB of `<a/>` make two million nodes, well above the 64 MiB reserved. No crash was run.

## Cause

The reservation was proportional to the bytes, but the tree and the parser's table of names grow with the number of nodes.

## Fix

The parser stops at 120,000 elements, attributes and processing instructions, and the reservation includes them. 10,000 parts with every checksum have fewer.

## A second bug

The tester of this fix (a model) then found that one start tag with 125,000 namespace declarations took 10 s of CPU, because the parser compares them pairwise before any limit applies. The parser now treats them as attributes, of which an element may have 32. `RequestDocumentTest.acceptsPrefixesButLimitsNamespaceDeclarations` failed without that.

## Cost

A document reserves up to 30 MiB more, so fewer large ones are parsed at once.

## Test

`RequestDocumentTest.stopsParsingAtNodeLimit` failed with the limit disabled.
