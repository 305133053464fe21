# The locked libraries against published advisories

`cargo deny check advisories` was run with RustSec's database of 2027-01-01 (4aa6f0f). It had never been run before.

| Advisory | Where | What was done |
|---|---|---|
| RUSTSEC-2026-0194 and 0195, quick-xml 0.38 | Only the lab | It uses the program's 0.42 |
| RUSTSEC-2026-0387, crypto-bigint 0.5 | Under the libraries for passkeys and providers | Excepted. They only verify signatures, so no secret passes through it |
| RUSTSEC-2026-0542, humantime is unmaintained | Operators' delays and dates | Excepted. Another library would take another syntax |

The page's npm packages were not checked, since `npm audit` got no answer. Nor were the C and C++ sources that crates bundle, such as RocksDB, or the tests' Python packages.
