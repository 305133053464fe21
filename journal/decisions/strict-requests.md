# A change is understood completely, or refused

## The problem

An outside check sent well-meant requests to 6bdc213, and lost data with 200s. A lifecycle prefix in CDATA expired a whole
bucket, and so did `<Filter>tmp/</Filter>`. `PUT ?partNumber=1` and `PUT ?append` replaced the object, and `DELETE ?acl`
deleted it. They are now `tests/faults/clients/test_requests.py`.

They have one cause. `s3s` is made to be lenient: it skips XML events that it does not know, and a request that matches no
narrower operation falls through to the widest one. We had answered that with a list of features to refuse, which can only
name what somebody thought of.

## The options

| | Against it |
|---|---|
| Add the new cases to the list | The next unknown parameter deletes an object again |
| Compare what `s3s` parsed, written out again, with what was sent | The body is parsed before it is judged, and 3 MB of `<Part/>` took 120 MiB that way |
| Fork `s3s` | Its parsers are generated, and every release would need the patch again |
| **List what each change may say, and hand `s3s` only that** | A client that sends a new harmless `x-amz-` header is refused until we list it |

Only the last was built. `strict/operations.rs` has the 25 operations that change anything, with their parameters and
headers. `strict/grammar.rs` has every element and how often it may come. One pass over the body checks it against that, and
writes it anew with nothing but elements and text. The counts also bound what `s3s` then builds. Reads stay lenient, since a
misread GET harms nobody and browsers add parameters freely. Ceph's suite passes 326 of 331, as before.

Two cases had no right answer. A bare `+` in a copy's source is a space on Amazon and a plus on MinIO; we follow Amazon, and
`%2B` works everywhere. A key with a control character could be listed only in URL encoding, so one writer could break every
other client's listing; new ones are refused.

## Fuzzing

A target that only looks for panics would have found none of those faults. Each of ours checks a meaning.

| Target | What must hold |
|---|---|
| `xml` | What an operation is given means what the body means to `roxmltree`, which shares no code with our parser |
| `operation` | `s3s` routes an accepted change to the operation that we checked it as. One that replaces or deletes a whole object has no parameter that could have meant less |
| `signature` | However a request signed by botocore is altered, it is refused or does just what was signed |
| `form` | It means the same however it is cut into packets, its file is a whole part, and it keeps to its policy |
| `policy` | It opens nothing to strangers without an Allow and a star, and the check before a body is read never refuses what it would allow |

`./run test` gives each ten seconds. They found:

- After ten seconds, that a part's head may end in bare line feeds. HTTP allows that, so the target was wrong. Reading the
  parser for it showed that a field with no readable name was passed over, which is now refused.
- After 2 million inputs, that `s3s` writes an ETag without escaping it. Cobble writes only its own, so the target now skips
  that comparison.
- After some minutes more, that we accepted two attributes with no space between them, which is not XML. Mended in 7968a61.

Our one longer run lasted 58 minutes on four shared cores, which gave each of four targets 22 to 25 minutes of CPU. `form` took
15 million inputs, `operation` 32, `policy` 48 and `signature` 23, and none failed. `xml` ended at each of its two findings, after
4 million inputs in all. [A run of all targets](wire-review.md#the-long-run) went on from there.

## What is left

A form's file ends at the first line that starts with its boundary, even if more follows on that line. The client has then
broken RFC 2046, but gets a shorter object and no error. Fields after the file are passed over, as on S3.
