# A malformed Python event was read as another member of its union

Found by an independent tester, a model, at d1846202.

Status: fixed

**How it showed.** For `Paid | Voided`, an event with `"cents": "950"` became `Voided`.

**Cause.** The second pass over the members ignored every unknown field.

**Fix.** It is an error if the selected member ignores a field that another declares, at any depth, unless a `Literal`
field that both declare excludes the other. A replay keeps the earlier rule only where a worker of 0.4.0 may have read the event; see [Python's
values](../python-values.md).

**Test.** `test_malformed_member_is_not_read_as_another`. It fails on 0.4.0. The tester's script exits with 0.
`test_deploy_that_breaks_a_union_member_parks_the_replay` covers a deploy that changes a member.

**Cost.** An event with a field of another member needs a `Literal` field.
