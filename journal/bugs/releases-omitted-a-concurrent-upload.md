# `releases` omitted one of two running uploads

**Found by.** A model, as an independent tester.

**How it showed.** The earlier of two publications announced its upload second. `status` showed both, and `releases` one.

**Cause.** Each record of an upload was taken for that of the newest publication.

**Fix.** A record concerns the upload by which it differs from the previous one. A running upload without a stored record is listed too.

**Tests.** `TestHistoryListsEveryRunningUpload`.
