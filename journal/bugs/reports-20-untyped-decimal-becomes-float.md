# A Decimal in an untyped result became a float

Found by an independent tester, a model, at d1846202.

Status: fixed

**How it showed.** `Decimal("57.50")` in a `dict` came back as 57.5, and a refund was off by a cent.

**Cause.** The round-trip check compared with `==`, which holds across types.

**Fix.** It also compares types, except for a conversion that the declared type names, and attributes that are not
fields. See [Python's values](../python-values.md).

**Test.** `test_equal_value_of_another_type_is_refused`. It fails on 0.4.0. The tester's script exits with 0.

**Cost.** Such a run parks until its type is declared.
