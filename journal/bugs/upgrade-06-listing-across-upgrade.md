# A listing across the upgrade omitted or repeated runs

Status: fixed. From 0.4.0, nodes refuse the programs of 0.1.0 and 0.2.0. See [old binaries](../old-binaries.md). The expected failures that this note names are gone, and [ambiguous tokens are refused](../ambiguous-old-data.md#page-tokens).

Found by an independent tester, a model. Promise: READ-2, READ-3.

**How it showed.** Of 100 listings that began on 0.1.0 and continued after the upgrade, 7 omitted a run and 4 repeated one.

**Cause.** 0.1.0 orders the runs of a slot by status first, later releases by workflow and start time, and a page token did not name its order.

**Fix.** At state machine version 1, `RunListing` uses the order of 0.1.0. A partition that has gone from version 1 directly to 3 marks its own cursors, and continues an unmarked one in the old order to the end of its slot. After version 2, tokens are unchanged.

A cursor in the old order lies just below the next key and ends with the byte 0xff, which no key does. 0.1.0 seeks the same key from it,
and this release recognizes it at version 2 and afterwards.
`ListingsTest.listingContinuesAcrossTheSwitchFromVersion1ToVersion2` failed without that.

At first, a run ID that ends with U+0000 got no such cursor, and that test failed with such IDs. The cursor is now built from the key without its
trailing zeros, if a seek from it finds the key. It does not if another run has the same slot, status, workflow, start time and ID except for
those zeros. No byte string that ends with 0xff lies between the two, so that cursor is the key, like one of 0.1.0.

**Cost.** Until the last 0.1.0 node is upgraded, a run whose status changes during a listing can be omitted or repeated, as on those nodes.

**Limit.** A token of 0.1.0 that is kept through an upgrade to the second release cannot be told from that release's own.

**Test.** `ListingsTest.listingContinuesFromEachCursorOfTheFirstRelease`, which failed without the fix. The tester's script exits with 0.

**Still open.** Expected to fail: `ListingsTest.listingAtVersion1HasARunOnceWhoseStatusChanges` and
`listingContinuesFromEachCursorOfTheFirstReleaseAtVersion2`.

Neither has a fix if an earlier release serves a page.

- At version 1, a page of 0.1.0 lists run B and ends at the key of the running run C. In one history it has also listed the running run A. In another, A was parked, the page had another size, and A is resumed afterwards. Once A has committed, the token and the stored bytes are equal, but only the second listing must still return A.
- At version 2, a slot has a completed run A and later running runs B and C. A page that ends before C has the key of C as its token in both releases. One of 0.1.0 has listed B, and one of the second release A and B. The token and the store are equal, but only the first listing must still return A.

Refusing such a token would also refuse those of the second release, whose listings continue correctly across the upgrade to this one.
