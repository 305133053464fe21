# Bug 199: `disk add` failed on a disk with no free byte

**Found by** a model, on real nodes.

**How it showed.** Another program took every byte that became free. `cobble disk add`, which is the way out, failed with "No space left".

**Cause.** `cobble.toml` is replaced by a new file. The ballast does not help, since that program takes its room too.

**Fix** (`cobble/src/spare_files.rs`). Each start allocates four spare files beside it. If no new file can be written, the text goes over one of those, which is then renamed. Writing over `cobble.toml` itself
could leave half of it after a power cut.

**Cost.** Four hidden files of about 12 kB. They are made again only at a start.

**Tests.** `a_file_is_replaced_although_no_new_one_takes_a_byte`, and on real nodes `test_disks_for_full_nodes.py`.
