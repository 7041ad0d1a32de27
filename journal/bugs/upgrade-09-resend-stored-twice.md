# A re-send that was repeated across the upgrade was stored twice

Found by an independent tester, a model, at ea95f00. Promise: DEAD-7, P2.

Status: fixed. From version 4 such a re-send is [refused](../ambiguous-old-data.md), also in the cases under "By way of version 2"

## How it showed

A node of 0.1.0 was killed during re-sends, and the requests were repeated after the upgrade. All 22 events
that were delivered but not acknowledged were stored again.

## Cause

0.1.0 sends under the original reference ID and acknowledges afterwards. Later releases derive another
reference ID.

## Fix

A run whose dead letters date from version 1 records that at its first change under version 3. Its re-sends
also carry the reference ID that 0.1.0 would use. A target that has an event with that ID, name and payload
answers with it.

## Test

`Version1RunTest.resendThatVersion1DeliveredWithoutAcknowledgementIsStoredOnce` failed without the fix. The
tester's script exits with 0.

## Cost

One more lookup for such a re-send.

## By way of version 2

A run that version 2 has changed no longer shows that its dead letters date from version 1. But version 2 keeps the last
time of version 1 in its build ledger. The switch to version 3 stores it, and the letters of a run that closed by then
count as those of version 1. An equal event that the target accepted after that time no longer counts as the re-send.
`resendThatVersion1DeliveredIsStoredOnceAfterAChangeAtVersion2` failed without this.

**Open in version 3** where that time is lost: in a backup of version 2, in a ledger of 64 builds, or after cluster time was set
back. `AmbiguousResendTest.refusalSurvivesAChangeAtVersion2` tests version 4.

For the backup no answer is always right. In one history a run closes under 0.1.0, which delivers a re-send and loses its
acknowledgement. In another it closes under version 2, and a client sends an equal event to the target. In both, version 2
then acknowledges another letter. A re-send must store nothing in the first, and an event in the second.
`IndistinguishableHistoriesTest.backupsOfLettersFromVersions1And2` shows that their rows are equal.
