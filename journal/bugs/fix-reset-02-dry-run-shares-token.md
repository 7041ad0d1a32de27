# A reset got the answer of its dry run

Found by an independent tester, a model, after the fixes of resets and keys for 0.5.0.

Status: fixed

**How it showed.** With the `Idempotency-Key` of its dry run, the reset of a run with a key answered `reset` and changed
nothing.

**Cause.** The request token depended only on the path and the header, and a run answers a known token from its record.

**Fix.** The token also covers the fields of the reset, so a forced reset does not get the refusal of an unforced one
either. A random token for each dry run was rejected: one that outlasts its request could never finish. An equal request
still gets the recorded refusal of a key, because a late attempt of a refused reset must have no effect. The manual now
says so.

**Test.** `RunActionTest`.

**Cost.** One hash for each reset.
