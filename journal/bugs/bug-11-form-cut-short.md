# A form's file was cut short, with 204

**How it showed.** A form's file had a line that began with the form's boundary, as a script with a fixed boundary can
cause. The upload got 204, and 5 of its 4,026 bytes were stored. Release 0.2 has this bug.

**The cause.** The file ends at the first such line, and nothing read what followed it.

**The fix.** `s3/src/http/form_parts.rs` goes through the whole form, and the file's stream ends in an error unless the
rest is well formed: named fields, the last boundary, and then only blank space. That is before the commit, so nothing is
stored. A cousin went with it: of a form with two files, the second was dropped in silence. Such a form is now refused.

A file that holds a whole, well-formed field with the very same boundary cannot be told from a shorter file and that field.

**The cost.** Fields after the file count toward the limit of 64 KiB. Text after the last boundary, which MIME allows and no
browser sends, is refused.

**The tests.** `test_a_forms_file_is_stored_whole_or_refused` in `tests/faults/clients/test_forms.py`, and the unit tests of `form_parts.rs`.
