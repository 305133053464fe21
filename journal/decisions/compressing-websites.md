# Websites compress their text

## The problem

Pages and scripts left a home's uplink as they were stored. An owner could upload them compressed, but then every client got gzip, whatever it had asked for.

## Options

Only the last was built.

| Option | For and against |
|---|---|
| Store a compressed copy beside each file | It needs quota, collection, and a write of two keys at once |
| Compress each answer as it streams | Any size works. But a stranger's request of 100 bytes costs a whole compression each time, and a slow reader holds an encoder |
| **Compress a whole file once, and keep the result in memory** | The length is known, and a later visitor causes no fetch of blocks. Files over 4 MiB stay plain |

Each request still reads the entry from a quorum and is judged by the policy. A result is found by the write's stamp, since [two files can share an ETag](../bugs/bug-same-md5.md).
zstd was in the program already, and gzip serves all other clients. Brotli was not tried.

A compressed answer has a weak ETag and `Accept-Ranges: none`, and a range is always of the stored bytes. So nobody resumes one kind with the other.

## What it costs

- Up to 1/128 of a node's memory.
- All visitors together can make a node compress 2 MiB a second, and nothing while its processor is overloaded. Beyond that, text that it has not kept goes out plain. So one stranger can take that gain from others, but nothing more.
- The first visitor of a file waits for all its blocks before the first byte.
