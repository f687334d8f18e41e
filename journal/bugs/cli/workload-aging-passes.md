# `--workload aging-passes=...` silently set `sizes`

**Found by** a reading of the command line's code, model-run.

**How it showed.** The VM was created with request sizes that nobody had asked for.

**Cause.** Every field that is not a scalar was taken for `sizes`.

**Fix.** Only `sizes` is. The other is refused as a usage error.

**Cost.** None.

**Test.** `test_a_workload_setting_without_a_text_form_is_refused`

**Since replaced or removed:** `test_a_workload_setting_without_a_text_form_is_refused`. Every setting now has a text form, which `test_a_list_setting_of_a_workload_fills_its_own_field` covers.
