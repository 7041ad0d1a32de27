# UTF-16 files were refused with `Input length = 1`

Found by an independent tester, a model. Promise: CLI-1.

**How it showed.** The message named no cause, and a token file with a byte order mark was refused.

**Cause.** Each reader decoded files on its own.

**Fix.** `TextFiles` reads inputs, tokens, keys, settings and exported histories as UTF-8 with an optional mark, and names the file and the encoding otherwise.

**Cost.** None.

**Test.** `ApiClientTest.filesAreUtf8WithAnOptionalByteOrderMark`. It failed without the fix. The tester's script exits with 0.
