# Uploads are slower while one provider's disks stall

Status: refuted

The tester of the space fixes (a model) saw 16 PUTs take 77 s instead of about 22 while the fsync of one of six providers stalled, at a load average of 50.

That is the price of the provider cap, and no hang. A piece exceeds the cap only after hosts within it were tried, and each is awaited for a hedge delay: three times the expected duration, and at least 100 ms. Not trying them would also concentrate chunks whenever a provider is merely slow, or has recovered.

The production write path was run on hosts in memory, with timeouts disabled and one of six or eight providers stalled. All 40 uploads succeeded, and none took over 361 ms, or about three hedge delays. The delay did not grow from one upload to the next. With eight equal providers it ended after four uploads. The tester's case was not rerun on real processes.
