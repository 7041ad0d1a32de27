# A comment that ended in a quote became part of a setting

Found by an independent tester, a model. Promise: CLI-7.

**How it showed.** `data-dir = "data" # was "old"` started an empty node.

**Cause.** Any line that ended in a quote skipped the check for comments.

**Fix.** Only a value with one pair of quotes around all of it is quoted. An unclosed quote is refused too.

**Cost.** A value cannot both contain a double quote and be quoted.

**Test.** Three cases of `ServerSettingsTest.anInvalidSettingIsAUsageError`. They failed without the fix. The tester's script exits with 0.
