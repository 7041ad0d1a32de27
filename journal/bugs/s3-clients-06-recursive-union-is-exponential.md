# A recursive union took exponential time in Python

Found by an independent tester, a model, at 2c9687ad0. Promises: PY-9 and VALUE-1.

**Symptom:** For `And | Or | Condition`, a chain of 20 conditions took over 40 s to decode, and the time doubled with each.

**Cause:** Each member decoded the whole subtree before its `Literal` failed. With an unknown field, the search for dropped fields also followed every member at every level.

**Fix:** One decoding remembers which member, or which error, each union has at each node. It does not remember the value, because the constructor of a rejected member may change its fields.
`Literal` and enum fields are decoded first, and the search visits each union once for each node.

**Test:** `test_recursive_unions.py` counts calls. The tester's 35 conditions take 0.1 s, and 0.2 s with an unknown field, on a shared machine.

**Cost:** Without a `Literal`, or with unknown fields, a node is still visited a few times for each union above it. Of several errors in one object, that of a `Literal` or enum is now reported.

**A second case,** found by another tester at feafd355d: 10,000 tagged leaves with an unknown field, 25 levels deep, took minutes. The search for dropped fields walked the subtree
for each member at each level, although a `Literal` excluded them. It now checks the node's own `Literal` fields first, and the case takes 1.1 s.
The test is `test_literals_exclude_members_without_a_search_for_dropped_fields`.
