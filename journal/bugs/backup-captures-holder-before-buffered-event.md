# A backup captured a key's holder as open, with an event that was buffered after its close

Suspected by an independent tester, a model, from the code of 0.5.0 before its release. It was not reproduced on a cluster.

**How it would show.** The holder is captured, closes, and refuses a client's send. The key buffers the event and is captured. In the
restored cluster the holder is open and never gets the event, whose repeat is a `duplicate`. No cluster reaches that state otherwise.

**Cause.** The second attempt of such a send carries a fact from one partition to another, like a delivery, but the window let it pass.

**Fix.** The window refuses an attempt at a key that follows a run's refusal, and the client repeats it. One that was admitted
earlier needs no drain, because its run had left the key before any snapshot. Forks of disk copies of different ages have no window, and are not covered.

**Cost.** Those sends wait for the window. Sends that a holder accepts, and those to keys without a last holder, do not.

**Test.** `ClientSessionTest.backupWindowBlocksASendToAKeyOnlyAfterARefusalOfItsHolder`.
