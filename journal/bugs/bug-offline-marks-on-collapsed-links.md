# Running hosts are marked offline when all links collapse

Status: refuted

It is refuted for the current code.

Found by a scenario of returning hosts, whose event was then removed: 475 of 500 links fell to 0.02 Mbit/s just before 100 hosts failed, and up to 18,744 chunks were reported at risk when 8 were.

Probes have had their own connections since then. `scenarios/collapsed-links.json` is the removed case with 60 s of churn before the events instead of an hour. In one run of commit 1571e581, at a load average of up to 70, it passed with `running_hosts_marked_offline` 0. The outage was detected in 3.1 s, and its 4,048 chunks at risk were safe after 121 s. CI does not run it, because it takes five minutes.
