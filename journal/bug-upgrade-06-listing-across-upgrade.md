# A listing across the upgrade omitted or repeated runs

Found by an independent tester, a model. Promise: READ-2, READ-3.

**How it showed.** Of 100 listings that began on 0.1.0 and continued after the upgrade, 7 omitted a run and 4 repeated one.

**Cause.** 0.1.0 orders the runs of a slot by status first, later releases by workflow and start time, and a page token did not name its order.

**Fix.** At state machine version 1, `RunListing` uses the order of 0.1.0. A partition that has gone from version 1 directly to 3 marks its own cursors, and continues an unmarked one in the old order to the end of its slot. After version 2, tokens are unchanged.

**Cost.** Until the last 0.1.0 node is upgraded, a run whose status changes during a listing can be omitted or repeated, as on those nodes.

**Limit.** A token of 0.1.0 that is kept through an upgrade to the second release cannot be told from that release's own.

**Test.** `ListingsTest.listingContinuesFromEachCursorOfTheFirstRelease`, which failed without the fix. The tester's script exits with 0.

**Still open.** Expected to fail: `ListingsTest.listingAtVersion1HasARunOnceWhoseStatusChanges` and
`listingContinuesAcrossTheSwitchFromVersion1ToVersion2`.
