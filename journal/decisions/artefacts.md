# The artefacts of a release

Release 0.5 had one Debian package, for x86-64, with a program of 113 MB. There was no image, nothing for ARM, and no repository for apt.

## Which C library

| Option | Why not, or why |
|---|---|
| Shared glibc, built against an old one | Not on Alpine or NixOS, and the image needs a base |
| musl | Debian has no Rust library or C++ compiler for it |
| **Static glibc** | Chosen. One program serves the archive, the package and an image `FROM scratch` |

It has two prices. A fix in glibc needs a new release. And `nsswitch.conf` can name shared libraries, which would bring a second libc into the process, so
`name_service.rs` keeps lookups to files and DNS. `./run deb` still links against the system's libraries.

RocksDB's build script asks for the shared `libstdc++`. A folder that holds only the archive, searched first, settles that without building RocksDB again.

## Size

The bar is 50 MB. `nm` showed that generics were the bulk: of 86 MB of code, RocksDB has 6. `QuorumRound::plan` had 420 copies, `is_quorum` 1,793 and the register's ballot 124.
An `async fn` is compiled again in each crate and each unit of code generation that polls it.

| Change | Effect |
|---|---|
| The round and the register take `dyn` closures | 86 to 70 MB of code, untuned. The second build was incremental, which makes more copies, so the gain is at least that |
| That, static linking, and counts that are not `--sparse`, so that code which never ran is compiled for size | 113.2 to 85.8 MB, tuned and stripped |

3408e68f's `./run build` against that, alternately on 32 idle cores, in µs of CPU for a request. No run failed its gates.

| | 0.5.0 | Static |
|---|---|---|
| `run homes --nodes 24 --scale 0.1 --seconds 10 --until cut --load-only`, healthy | 817, 854, 823 | 799, 852, 754 |
| The same, cut | 728, 787, 775 | 735, 763, 701 |
| `run photos --nodes 12 --seconds 8 --until healthy --load-only` | 4,725, 4,140, 3,937 | 4,101, 4,194, 3,513 |

So it costs nothing that these loads show. What the training never sends, such as SHA-1 checksums and customers' keys, was not timed again. [cpu.md](cpu.md) had chosen `--sparse` for their sake.

### What fills it now

These are of the plain release build of 15418f02, by `size` and `nm`. It is neither tuned nor static, and loads 108 MB, where the tuned program has 85.8.

| Part | MB |
|---|---|
| Code | 84.5 |
| - functions of `core`, `alloc`, `futures` and `tokio`, nearly all instances of generics, apart from the next | 27.2 |
| - drop glue, mostly of futures | 10.6 |
| - our crates. `table` has 7.1, `objects` 4.2, and `cluster`, `peers` and `s3` 2 each | 23 |
| - RocksDB, and all C | 9 |
| Tables for unwinding | 14.6 |
| Constants | 6.6 |
| Relocations | 2.3 |

**It is copies, and no library.** Of 127,600 functions, 67,500 have the name and the size of another, which is 32 MB. `Table::write_either_way` is there 32 times, `Scan::take` 35, `run_rounds` 70 and `QuorumRound::plan` 120.

| Option | Gain | Cost on the main path |
|---|---|---|
| One unit of code generation for each crate, and fat LTO | Not measured with counts. On arm64 fat LTO took 24% off | None is expected, but the build takes 20 minutes of one core |
| The linker folds identical code | 3.9 MB, measured with `--icf=all` on the plain build. I had hoped for most of the 32 | None. Backtraces may name a function's twin |
| Return a boxed future from the entrances of `table`, `peers` and `objects` that no request waits in, as `import::run` does | Up to 13 MB of their own, and the futures' glue around them | None where they are cold, and one allocation elsewhere |
| `-z pack-relative-relocs` | About 2.2 MB | None. It needs glibc 2.36 |
| `opt-level = "s"` for `admin`, `import`, `export`, `remote`, `identity` and `certificates` | Little, since the counts already have cold code compiled for size | None |
| `panic = "abort"` | Most of the 5.6 MB of landing tables, and their code | It is ruled out: a node survives a panic in one request |

None of them reaches 50 MB alone, and none is built. Fat LTO, folding and packed relocations would give about 60 MB, if the first gains as on arm64. The rest has to come from fewer copies.

## arm64

Counts from x86-64 do not fit, since a function's mangled name depends on the target. We tried to train the arm64 program under `qemu-aarch64`
(the commit "Tune the program for arm64 too"), and every client's connection was reset. QEMU's emulation of a single program answers `TCP_INFO` with 4 bytes, at which `nix` panics.
A wrong guess: that turning the panic into an error would do. A node that cannot tell whether its client is still there refuses the write, as it should.

So that program is untuned, and the tests boot a whole emulated machine. Building on an arm64 machine tunes that program and not the other.

| arm64, `opt-level = "s"` | Size | The last step |
|---|---|---|
| Thin LTO | 55.7 MB | 24 minutes of CPU, on all cores |
| **Fat LTO** | **42.4 MB** | over 20 minutes of one core, and 11 GB |

What `"s"` costs in CPU is not measured, since we have no arm64 machine. x86-64 still misses the bar. Next to try: fat LTO with the counts, and then `"s"` for the crates that no request runs.

An emulated Core 2 has no RDRAND, so its kernel made the nodes wait four minutes for random numbers. The test gives it `virtio-rng`.

## Containers

| Option | Why not, or why |
|---|---|
| An entry script, with a shell in the image | A second program to ship, and logic outside the tests' reach |
| One-shot services in the Compose file for `invite` and `layout apply` | `invite` prints its token, and nothing in the image can redirect it. Nor can Compose wait until the nodes have joined |
| **`cobble run`** | Chosen. It is `init` and `serve`, and with `--first-nodes` a client of its own node. It adds no call and no record |

The environment wins at every start, since an operator who changes a container's variable expects an effect.
