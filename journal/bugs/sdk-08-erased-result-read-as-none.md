# Python returned None for an erased result

Found by an independent tester, a model, at d1846202.

Status: fixed

**How it showed.** `await_result` returned `None` or `b"null"` for a run that had completed with 950. A second tester
got `b"null"` for the result `b""`.

**Cause.** The client looked for a missing field, which the node always writes. The node wrote an empty binary value as
JSON's null. The client also parsed a result with the whole answer, which dropped a repeated key and changed the text of
`bytes`.

**Fix.** `await_result` raises if the run has `erasedAt`, which `describe` now shows. The node writes the Base64 field
for an empty binary value. The client decodes a result or reply from its own text. The CLI and the console already
showed the erasure.

**Test.** `test_erased_result_is_an_error`, `test_result_is_decoded_from_its_own_text` and
`test_client_reads_binary_and_erased_values` fail on 0.4.0. The tester's script exits with 0.

**Cost.** The client parses an answer with a result up to three times.
