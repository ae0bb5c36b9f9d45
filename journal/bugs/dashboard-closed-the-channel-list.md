# The dashboard closed the list of all channels

**Found by.** A tester, which is a model, in Chromium. `57610f4` has it too.

**How it showed.** With 14 channels, the list closed within a second of the click.

**Cause.** Each update removed the attributes that the new page lacks, among them the browser's `open`.

**Fix.** It keeps that attribute.

**Test.** `TestBrowserKeepsTheChannelListOpenAcrossUpdates`.

**Cost.** None.
