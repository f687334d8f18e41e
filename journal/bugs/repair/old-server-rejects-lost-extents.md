# A recovery beside a server of version 0.1 failed with "unknown extent kind"

**Found by** an independent test of the storage side, model-run.

**Symptom.** `storage recover` failed with that text alone if the source had lost sectors and another member still ran version 0.1.

**Cause.** Version 0.1 cannot store a lost extent, and rejects the page.

**Fix.** The error of the catch-up names the server to upgrade. The copy itself must fail: without the extent, that server would answer with older data or zeros.

**Test.** `LegacyDataTest.CatchUpThatVersion01RejectsSaysToUpgradeTheServer`.

**Since replaced or removed:** `LegacyDataTest.CatchUpThatVersion01RejectsSaysToUpgradeTheServer`. See [the index](../../README.md#tests-that-no-longer-exist).
