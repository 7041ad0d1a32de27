# Quoted items in `event-types` made a node ignore payments

Found by an independent tester, a model. Promise: HOOK-3.

**How it showed.** With `"payment", "refund"`, signed webhooks got 200 and were not stored.

**Cause.** The parser removed the first and last quote, and any text was a valid type.

**Fix.** A quoted value has exactly one pair of quotes. Types with quotes, brackets, semicolons or other arrows are refused, and a type with a space needs a mapping, so a list separated by spaces is refused too.

**Cost.** A type with a space needs `-> NAME`. Types with those other characters can be accepted only by omitting `event-types`.

**Test.** `WebhookRoutesTest.eventTypesInAnotherListSyntaxAreRefused`. It failed without the fix. The tester's script exits with 0.
