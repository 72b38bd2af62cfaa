# Running hosts are marked offline when all links collapse

Status: open

Found by a scenario of returning hosts, whose event was then removed: 475 of 500 links fell to 0.02 Mbit/s just before 100 hosts failed, and up to 18,744 chunks were reported at risk when 8 were.

Probes have had their own connections since then, which may have fixed it. The removed case has not been rerun, so there is neither a fix nor a refutation, and no test. It is `scenarios/returned/churn-long.json` as of the parent of commit 68978ae.
