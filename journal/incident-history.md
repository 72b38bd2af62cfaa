# Incident history, traffic and capacity

## Problem

Five minutes after an outage a new browser showed no trace of it: the only history was an array in the page. No log named the hosts or files, and nothing reported space or traffic.

## Where the history lives

Only the chosen options were built.

| Option | Assessment |
| --- | --- |
| Prometheus | Optional, and its labels must not name hosts or files. |
| Memory of the process that serves the dashboard | Differs between processes, and is lost in the failures that it should describe. |
| Bounded series in the cluster group (chosen) | One command and one table for all five series. It changes no cluster version, so it wakes no poller. |

The recorder reads the last entry of each series, applies one observation, and writes to its own node, which refuses unless it leads. So a new leader continues an open incident without a handover. It samples with the code behind `status`, including the test for unknown health.

## What an incident is

The first rule was: open when a chunk is at risk, close when none is. Working through production's figures broke it in four ways, each now a case in `IncidentRulesTest`.

- Under churn, an upload with 20 pieces often loses one for a moment, which would evict real incidents. Risk alone needs two consecutive samples.
- One permanently lost chunk would keep an incident open for ever and hide every later outage. A new outage now begins its own incident; [both share their time to safety](bugs/bug-overlapping-incidents.md).
- The backlog never reaches 0 under churn. An incident ends at its earlier backlog, or 1% of its peak.
- An outage is committed in several batches, and a sample between two can look safe. Hosts carry the time of their first unanswered probe, so later batches join and reopen the same incident.

## Space and traffic

Workers know repair bytes, but not clients' or audits', and not all at one place. Hosts therefore report counters by class in their probe answers. They are untrusted, so the figures decide nothing.

We first meant to read space from the host records. Those change only by 1% of the capacity, 12 GB on a planned host, so a small cluster would have shown 0. `capacity` uses the leader's last probe answers; the alert uses the records, which are precise when space is low.

## Surplus by provider

At first surplus was one total, at the mean piece size: a chunk with 33 live pieces has three too many, but seemingly no particular three. The record does name them, because it marks the pieces that a repair superseded. Only the chosen option was built.

| Option | Assessment |
| --- | --- |
| Counters by provider | A host event changes the surplus of every chunk on the host, and reads no record. |
| Divide the total by stored bytes | Charges providers that never failed. |
| Read the records of chunks above 30, or a sample of them (chosen) | Cached health selects the records; no new format. |

After six of 20 providers failed and returned, all 24 MiB of surplus were charged to those six. With 19.9 million surplus pieces in 40 million chunks, the exact count took 3.0 s and 19.5 s of CPU time. The sample took 0.3 s of CPU time when warm, and was off by 1.1% in total and at most 3.2% for a provider. Those chunks had equal sizes; mixed sizes add error.

## Two wrong answers in `status`

**Safe after a damaged return.** The auditor raised `hosts_unverified` on its one-second step, after the shard had counted the returned pieces. A shorter step would only narrow the gap. The shard now compares its own host table with the auditor's last evidence when it is asked, under the lock of the histogram. Three related gaps closed with it: a host that restarts without being marked offline, a return while the auditing node was down, and a follower whose empty visit counted as a passed audit.

In one run per build, 30 of 40 hosts returned corrupt while a client polled without pause. `a346d4aa` answered `safe` 23 times in 0.65 s, and the correction never.

**`repaired_chunks` counted commits.** A commit now counts if it is no adoption and ends above the threshold and above `min_upload_pieces`. The leader puts that health into the command, because replicas' settings may differ. An outage with 910 chunks then gave 909 repairs in 1,057 commits. A repair that returning hosts make unnecessary after its first stage is not counted. The stall rule moved to the commit counter, or a long run of first stages would have paged.

## Dashboard

Back and reload use `history.state` rather than the URL, so that file names stay out of links.

One run used Chromium over HTTPS, 5,000 hosts and 300 files, on an 8-core machine shared with other work. First 400 hosts failed, then 3,250 more for 30 s. It recorded two incidents with exactly those host counts, and both survived killing the leader. The polled queries took medians of 21 to 67 ms, and at most 1 s.

Reviewing that run showed three faults. An expanded incident pushed its own figures out of view. One unknown second greyed five minutes of the week's chart. And a link to 3,250 hosts exceeds the 1,024 parameters after which Netty's query decoder silently stops.

A second review, again with 5,000 hosts over HTTPS, found that tables ended at 100 rows, that a provider's drain was logged as 250 host ids, and that "Time to safety 3 s" stood unqualified beside an unavailable chunk. Of 138 variants of a configuration, scenario and host list, one was misread: a path with surrounding spaces became another directory.

## Rules in detail

These are the rules and constants at `a6fb5b91`. [The manual](../docs/operations.md) explains the model.

The cluster group replicates these records; a restore returns them to the reached time, and adds an incident with the window of missing writes.

| Record | Rule | Retention |
| --- | --- | --- |
| Incident | Begins when 1% of the hosts, and at least three, fail or become unreachable within 30 s, or two consecutive samples show risk. Ends when its backlog is repaired or the next begins. If it is not safe by then, both share their end and time to safety. Times count from the first unanswered probes. | 200 |
| Action | Each change, with the caller's user name | 1,000 |
| Health sample | Every second | 1,000 changes; five-minute peaks for a week |
| Traffic | By provider, purpose and UTC day. A leader change loses about 10 s. | 62 days |
